"""A backup is accepted while a host that was added after it is off, so no place may be called safe. `status`,
`doctor` and the dry run do not say so, and exit with 0. The drain then moves every guest, and exits with 3.
With `control` the backup is accepted with `--no-hosts-missing`.
"""

# Breaks: E10, H9

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from ops import WITH_TRIGGER, judge, last_line
from storage_lab import await_marks, copy_store
from test_wrong_store import await_check_ins, disputing

ADDED = "r03-h02"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2, 2))) as lab:
        live = lambda: sum(host["live"] for host in ask(lab, "host", "list"))
        lab.command("strike", "kill", ADDED)  # the lab has started it already
        wait_for(lambda: attempt(lab, "host", "forget", ADDED)[0] == 0)
        copy_store(lab, "live", "backup")
        lab.command("undo", "kill")
        wait_for(lambda: live() == 5)
        await_marks(lab, "r01-h01", "r02-h01", "r02-h02", "r03-h01", ADDED)
        lab.command("strike", "power-loss", ADDED)
        copy_store(lab, "backup", "live")
        wait_for(lambda: len(disputing(lab)) == 4)
        word = [] if WITH_TRIGGER else ["--no-hosts-missing"]
        lab.gangway("store", "accept", ask(lab, "status")["store_id"], *word)
        wait_for(lambda: live() == 4 and not disputing(lab))
        await_check_ins(lab)
        dry_run, doctor = last_line(lab, "drain", "r01", "--dry-run"), last_line(lab, "doctor")
        is_shown = "OTHER HOSTS" in lab.gangway("status").stdout
        drain = last_line(lab, "drain", "r01")
        is_wrong = {dry_run[0] != 0, doctor[0] != 0, is_shown} != {drain[0] != 0}
        return is_wrong, f"dry run: {dry_run}; doctor: {doctor}; drain: {drain}"


judge(case)
