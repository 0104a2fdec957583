"""db-1 and db-2 are in a group with `--separate-hosts`. db-1's labels also have an attribute that Gangway
does not know, so it is not moved. But `read_labels()` then drops its valid `group` too. So a drain puts
db-2 on db-1's host and exits with 0, with no word of db-1. Control: db-1 has no other attribute."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, libvirt, site, wait_for


def case():
    with site((1, 1)) as fleet:
        fleet.populate(**{"db-1": "r02-h01", "db-2": "r01-h01"})
        fleet.must("vm", "label", "db-1", "db-2", "--group", "db")
        fleet.must("group", "set", "db", "--separate-hosts")
        note = 'note="primary"' if WITH_TRIGGER else ""
        fleet.domain("r02-h01", "db-1").setMetadata(
            libvirt.VIR_DOMAIN_METADATA_ELEMENT,
            f'<guest tenant="acme" group="db" {note}/>',
            "gangway",
            "urn:gangway:guest",
            libvirt.VIR_DOMAIN_AFFECT_LIVE | libvirt.VIR_DOMAIN_AFFECT_CONFIG,
        )
        wait_for(lambda: fleet.lab.vms()["db-1"]["tenant"])
        status, said = fleet.run("drain", "r01", *PAUSE)
        places = fleet.active()
        return places["db-1"] == places["db-2"], f"the drain exited with {status}: {places}"


judge(case)
