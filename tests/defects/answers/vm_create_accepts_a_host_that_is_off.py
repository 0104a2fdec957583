"""`vm create` names a host that has lost power. It succeeds, on another host, and reports a reboot
of a guest that never ran.
"""

# Open: expected to fail until this defect is fixed.

import sys

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for


def main():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2))) as lab:
        text = lab.layout.definitions.read_text()
        assert 'host = "r01-h01"' in text
        lab.gangway("vm", "delete", "web-0001")
        lab.command("strike", "power-loss", "r02-h02")
        wait_for(
            lambda: not {host["name"]: host for host in ask(lab, "host", "list")}["r02-h02"][
                "live"
            ],
            30,
        )
        lab.layout.definitions.write_text(
            text.replace('host = "r01-h01"', 'host = "r02-h02"').replace(
                'rack = "r01"', 'rack = "r02"'
            )
        )
        status, said = attempt(lab, "vm", "create", lab.layout.definitions, timeout=90)
        print("vm create:", status, said.strip())
        where = {name: (vm["host"], vm["state"]) for name, vm in lab.vms().items()}
        print("guests:", where)
        print(
            *[line for line in lab.gangway("events").stdout.splitlines() if "web-0001" in line][
                -2:
            ],
            sep="\n"
        )
        if status != 0 and not where:
            print("OK: it was refused, and nothing was created")
            return 0
        print("DEFECT: a guest was created for a host that Gangway knew to be unreachable")
        return 1


try:
    status = main()
except Exception as error:
    print("could not set the case up:", repr(error)[-1500:])
    status = 2
sys.exit(status)
