"""The source of `db` loses power in its move to r02-h01. Bob's roll then calls r02 safe, and its command
fails, so he goes on by hand. The roll's cordon is his, and Alice's `uncordon` is refused. But
`why_others_may_switch_off()` ignores the owner of a roll's cordon. So she settles `db` on r02-h01 with no
word of Bob, and his reboot kills it. Control: Bob has drained r02 instead."""

import subprocess

from ownership_lab import Bug, CONTROL, SOURCE, attempt, drain_held, last_error, run, watch
from domains import Fleet
from harness import BIN, wait_for
from https import issue
from virt import move_files


def case(lab):
    fleet = Fleet(lab, hosts=(1, 1, 1))
    issue(lab, "admin", "bob")
    config = lab.layout.client_config.read_text().replace("/lab.", "/bob.")
    (bobs := lab.folder / "bob.toml").write_text(config)
    watch(lab, "db")
    uuid = fleet.start(SOURCE, "db", autostart=True).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})
    with drain_held(lab, "db", "paused", "--to", "r02") as (drain, _):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE} and last_error(lab, uuid))

    words = ["drain", "r02"] if CONTROL else ["roll", "r02", "--reboots=false", "--run", "false"]
    assert subprocess.call([BIN / "gangway", "--config", bobs, *words]) == (0 if CONTROL else 1)
    assert attempt(lab, "uncordon", "r02")[0] == 1
    if attempt(lab, "vm", "settle", "db", "--on", "r02-h01")[0] != 0:
        return "db is not settled in r02"
    fleet.domain("r02-h01", "db").create()
    raise Bug("db runs on r02-h01, which Bob was told is safe, and has not uncordoned")


run(case)
