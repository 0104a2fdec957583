"""A domain has `isolated="true"` and no tenant, so it cannot move, and `vm list` advises `vm label`.
`vm label --isolated` should ask for a tenant. But `check_labels()` takes the UUID that stands in for an
invalid one as the tenant, so the command succeeds, and the labels stay invalid.
Control: the domain has no labels yet."""

from fleet_lab import WITH_TRIGGER, judge, libvirt, site, wait_for, within


def case():
    with site((1, 1)) as fleet:
        fleet.populate(db="r01-h01")
        is_invalid = lambda: "no valid tenant" in fleet.must("vm", "list")
        if WITH_TRIGGER:
            fleet.domain("r01-h01", "db").setMetadata(
                libvirt.VIR_DOMAIN_METADATA_ELEMENT,
                '<guest isolated="true"/>',
                "gangway",
                "urn:gangway:guest",
                libvirt.VIR_DOMAIN_AFFECT_LIVE | libvirt.VIR_DOMAIN_AFFECT_CONFIG,
            )
            wait_for(is_invalid)
        status, _ = fleet.run("vm", "label", "db", "--isolated")
        stays = not within(5, lambda: not is_invalid())
        return status == 0 and stays, f"it exited with {status}; the labels are invalid: {stays}"


judge(case)
