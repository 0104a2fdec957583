"""The source of `db` loses power in its move to r02-h01. Bob then drains r02, and is told that it is safe to
switch off. `vm list` still tells Alice to settle `db` on r02-h01, and `vm settle` heeds no cordon. She runs
that command and starts the domain, as the manual says, with no word of Bob. His work kills it.
With `roll`, r02 is held by his roll, whose command runs. Control: Bob has drained r03."""

import re
import subprocess
import sys

from ownership_lab import Bug, CONTROL, SOURCE, attempt, drain_held, last_error, run, watch
from domains import Fleet
from harness import BIN, wait_for
from https import issue
from virt import move_files

BOBS = "r03" if CONTROL else "r02"


def case(lab):
    fleet = Fleet(lab, hosts=(1, 1, 1))
    issue(lab, "admin", "bob")
    config = lab.layout.client_config.read_text().replace("/lab.", "/bob.")
    (bobs := lab.folder / "bob.toml").write_text(config)
    bob = [BIN / "gangway", "--config", bobs]
    watch(lab, "db")
    uuid = fleet.start(SOURCE, "db", autostart=True).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})
    with drain_held(lab, "db", "paused", "--to", "r02") as (drain, _):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE} and last_error(lab, uuid))

    if "roll" in sys.argv:
        running = lab.folder / "running"
        command = f"touch {running}; while [ -e {running} ]; do sleep 0.1; done"
        lab._drains.append(subprocess.Popen([*bob, "roll", BOBS, "--run", command]))
        wait_for(running.exists)
    else:
        assert "Safe to switch off" in subprocess.check_output([*bob, "drain", BOBS], text=True)
    attempt(lab, "vm", "list")
    advice = re.search(r"`gangway (vm settle db --on (r[\w-]+))", last_error(lab, uuid))
    if not advice or attempt(lab, *advice[1].split())[0] != 0:
        return f"db is not settled in {BOBS}"
    fleet.domain(advice[2], "db").create()
    if advice[2].startswith(BOBS):
        raise Bug(f"db runs on {advice[2]}, which Bob was told is safe, and has not uncordoned")
    return f"db runs on {advice[2]}"


run(case)
