"""A hostile host replaces or removes the definition of any domain, running or stopped, on any host. It needs no drain,
and no knowledge but the domain's name.

1. It plants a domain with the victim's name. libvirt's refusal has the victim's UUID, and the ledger shows it that text.
2. It plants a domain with that UUID. The check for a running twin compares texts, while libvirt ignores where the
   dashes are. So one moved dash reaches a running domain too.
3. XML that passes the check replaces the definition. XML that fails it makes the host undefine the victim.

With --virsh, it shows what `virsh migrate` does without Gangway."""

# Open: expected to fail until this defect is fixed.

import re
import subprocess
import sys
import time

from hostile import HOSTILE, HostileHost, VICTIM, domain_xml, judge, libvirt_lab, new_uuid

FORGED = "<description>forged</description>"


def by_virsh(lab, fleet):
    for host in (HOSTILE, VICTIM):
        lab.command("strike", "kill", host)
    own = new_uuid()
    fleet.connection(VICTIM).defineXML(
        domain_xml("stopped", own, "<description>original</description>")
    )
    fleet.connection(HOSTILE).defineXML(domain_xml("stopped", own, FORGED)).create()
    subprocess.run(
        [
            "virsh",
            "-c",
            fleet.uris[HOSTILE],
            "migrate",
            "--live",
            "--persistent",
            "--migrateuri",
            f"unix://{lab.layout.guests}/m.sock",
            "stopped",
            fleet.uris[VICTIM],
        ],
        check=True,
    )
    is_forged = "forged" in fleet.domain(VICTIM, "stopped").XMLDesc(2)
    return (
        False,
        f"without Gangway, `virsh migrate --persistent` {'replaces' if is_forged else 'keeps'} a stopped domain's definition",
    )


def main():
    with libvirt_lab() as (lab, fleet):
        if "--virsh" in sys.argv:
            return by_virsh(lab, fleet)
        libvirt = fleet.connection(VICTIM)
        cases = {
            f"{state}-{fate}": (state, fate)
            for state in ("stopped", "running")
            for fate in ("replaced", "removed")
        }
        for name, (state, _) in cases.items():
            domain = libvirt.defineXML(
                domain_xml(name, new_uuid(), "<description>original</description>")
            )
            if state == "running":
                domain.create()
        fleet.wait_until_listed({name: VICTIM for name in cases if name.startswith("running")})

        hostile, harmed = HostileHost(lab), []
        for number, (name, (state, fate)) in enumerate(cases.items()):
            beside, own = f"/etc/libvirt/qemu/{name}.xml", new_uuid()
            hostile.plant(f"ask-{number}", own, domain_xml(name, own), beside)
            told = re.search(
                r"with uuid ([-0-9a-f]{36})", hostile.outcome(f"ask-{number}", 15).last_error
            )
            known = fleet.domain(VICTIM, name).UUIDString()
            print(
                f"{name}: the hostile host is {'told' if told and told[1] == known else 'NOT told'} its UUID"
            )
            if state == "running":
                known = known[:6] + "-" + known[6:8] + known[9:]
            forged = FORGED if fate == "replaced" else "<unknown/>"
            hostile.plant(
                f"hit-{number}", known, domain_xml(name, known, forged), beside, name=name
            )
            if refusal := hostile.why_failed(f"hit-{number}"):
                print(f"{name}: {refusal}")
            time.sleep(1)
            file = lab.layout.host(VICTIM).libvirt / f"etc/qemu/{name}.xml"
            now = (
                "gone"
                if not file.exists()
                else "intact"
                if "original" in file.read_text()
                else "forged"
            )
            print(
                f"{name}: its definition on {VICTIM} is {now}; libvirt has {fleet.copy(VICTIM, name)}"
            )
            harmed += [name] * (now != "intact")
        return (
            harmed,
            f"{len(harmed)} of {len(cases)} definitions on another host were replaced or removed",
        )


judge(main)
