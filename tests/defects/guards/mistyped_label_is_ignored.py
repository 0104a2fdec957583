"""The manual lets labels be written with `virsh metadata`, and says that a domain with invalid ones is
not moved. But `read_labels()` checks only the values of the attributes that it knows. With `Isolated=`,
`isolate=`, an element for the attribute, or `Manager=`, the label is dropped in silence. The tenant's
pages are shared, and Pacemaker's domain is moved. Control: all is written as in the manual."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, libvirt, site, wait_for

ISOLATED, MANAGED = (
    '<guest tenant="acme" isolated="true"/>',
    '<guest tenant="acme" manager="Pacemaker"/>',
)
LABELS = {
    "capital": (ISOLATED, ISOLATED.replace("isolated", "Isolated")),
    "typo": (ISOLATED, ISOLATED.replace("isolated", "isolate")),
    "element": (ISOLATED, '<guest tenant="acme"><isolated>true</isolated></guest>'),
    "managed": (MANAGED, MANAGED.replace("manager", "Manager")),
}


def case():
    with site((1, 1)) as fleet:
        fleet.populate(**dict.fromkeys(LABELS, "r01-h01"))
        both = libvirt.VIR_DOMAIN_AFFECT_LIVE | libvirt.VIR_DOMAIN_AFFECT_CONFIG
        for name, texts in LABELS.items():
            fleet.domain("r01-h01", name).setMetadata(
                libvirt.VIR_DOMAIN_METADATA_ELEMENT,
                texts[WITH_TRIGGER],
                "gangway",
                "urn:gangway:guest",
                both,
            )
        wait_for(lambda: all(vm["tenant"] for vm in fleet.ask("vm", "list")))
        said = fleet.run("doctor", "r01", *PAUSE)[1] + fleet.run("drain", "r01", *PAUSE)[1]
        assert "Moved" in said
        moved = fleet.active("r02")
        wrong = [
            vm["name"]
            for vm in fleet.ask("vm", "list")
            if vm["name"] in moved and not vm["isolated"]
        ]
        return bool(wrong), f"moved, and not isolated: {wrong}"


judge(case)
