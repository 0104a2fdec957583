"""Two control hosts stand in r01, and have `rack = "R01"`. No host has a rack of that name.

The doctor does not mention it, and r01 is called safe. The control spells it "r01".
"""

import contextlib
import tomllib

from faults_lab import Bug, CONTROL, PAUSE, SOURCE, ask, attempt, run
from domains import Fleet
from gangway_lab import tables
from harness import wait_for


def case(lab):
    fleet = Fleet(lab, hosts=(1, 2, 1))
    spelt = "r01" if CONTROL else "R01"
    for host, rack in {"control-1": spelt, "control-2": spelt, "control-3": "r03"}.items():
        file = lab.layout.host(host).config
        file.write_text(tables.dumps(tomllib.loads(file.read_text()) | {"rack": rack}))
        lab.command("strike", "kill", host)
    lab.command("undo", "kill")
    fleet.start(SOURCE, "web")

    def is_whole():
        with contextlib.suppress(ValueError, KeyError):
            return [member["healthy"] for member in ask(lab, "status")["store"]] == [True] * 3

    wait_for(is_whole)
    fleet.wait_until_live()
    fleet.wait_until_listed({"web": SOURCE})
    doctor, findings = attempt(lab, "doctor")
    status, said = attempt(lab, "drain", "r01", "--to", "r02", *PAUSE)
    if status == 0 and "R01" not in findings + said:
        raise Bug(
            f"the doctor exited with {doctor} and did not name R01; r01, with two of three members, is called safe"
        )
    return f"the drain exited with {status}"


run(case)
