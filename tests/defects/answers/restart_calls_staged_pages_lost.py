"""The daemon of a host with staged pages is restarted, and loses nothing. A guest whose memory is all
zeros must not be said to have lost staged pages.
Control: half of its memory is zeros."""

# Slow: it waits for a review of the staged pages.

from common import ask, lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, all_live, judge, within


def case():
    guest = vms(count=1, memory="4MiB", zero=1.0 if WITH_TRIGGER else 0.5, pools={}, dirty="0kB/s")
    with lab_up(scenario(guest, hosts=(1, 2)), "--loopback") as lab:
        lab.stage("r01")
        staged = lambda: ask(lab, "drains", "list")[-1]["staged"]
        assert staged()["staged_guests"] == 1
        for host in ("r02-h01", "r02-h02"):
            lab.command("strike", "kill", host)
        lab.command("undo", "kill")
        all_live(lab)
        is_lost = within(15, lambda: "lost staged pages" in str(staged()["shortfalls"]))
        return bool(is_lost), f"its shortfalls are {staged()['shortfalls']}"


judge(case)
