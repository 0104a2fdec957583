"""A domain that is to be left to Pacemaker has `Manager=` for `manager=`. `read_labels()` knows that an
unknown attribute may be just that, and so gives the domain an obstacle. But it keeps the group, which has
--shut-down, so the drain presses the power button of the domain that it was told to keep away from.
Control: the label is written as in the manual."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, libvirt, site, wait_for


def case():
    with site((1, 1)) as fleet:
        domain = fleet.start_obedient("r01-h01", "db")
        fleet.must("group", "set", "spare", "--shut-down")
        key = "Manager" if WITH_TRIGGER else "manager"
        domain.setMetadata(
            libvirt.VIR_DOMAIN_METADATA_ELEMENT,
            f'<guest tenant="acme" group="spare" {key}="Pacemaker"/>',
            "gangway",
            "urn:gangway:guest",
            libvirt.VIR_DOMAIN_AFFECT_LIVE | libvirt.VIR_DOMAIN_AFFECT_CONFIG,
        )
        wait_for(lambda: fleet.lab.vms()["db"]["tenant"])
        fleet.run("drain", "r01", *PAUSE)
        return "db" not in fleet.active(), f"libvirt has {fleet.copies('db')}"


judge(case)
