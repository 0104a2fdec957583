"""Lets a member of the store in rack r01 fall behind, and measures how fast it catches up."""

import time

from common import attempt, json_in, lab_up
from harness import scenario, vms, transact, wait_for
from steps import STILL
from test_cap import running
from uplinks import fullest_second_into, lowest_cap

MEGABYTES = 30


def small_lab():
    return lab_up(scenario(vms(count=1, memory="16KiB", **STILL), hosts=(1, 1), cap="400Mbps"))


def is_whole(lab):
    _, said = attempt(lab, "status", "--json")
    return (
        said.startswith("{") and [each["healthy"] for each in json_in(said)["store"]] == [True] * 3
    )


def catch_up_under_the_lowest_cap(lab, behind, grows):
    """Returns whether it passed the cap, and a verdict. Unless the store `grows`, the bytes that
    it misses are only in the log."""
    wait_for(lambda: is_whole(lab) and attempt(lab, "rack", "set-cap", "r01", "8Mbps")[0] == 2)
    cap = lowest_cap(lab, "r01")
    lab.gangway("rack", "set-cap", "r01", f"{cap}Mbps")
    lab.command("strike", "partition", behind)
    wait_for(lambda: attempt(lab, "cordon", "r02")[0] == 0)  # the store has a leader
    other = min({"control-1", "control-2"} - {behind})
    for each in range(2 * MEGABYTES):
        text = b'mod("absent") = "%d"\n\nput ~ballast/%d %s\n\n\n' % (
            not grows,
            each,
            b"x" * 500_000,
        )
        transact(lab, text, other)

    def come_back():
        lab.command("undo", "partition")
        wait_for(lambda: is_whole(lab), 180)

    began = time.monotonic()
    with running(lab, behind, "sleep", "600") as inside:
        share = fullest_second_into(inside.pid, come_back) / cap / 1e6
    return share > 1, (
        f"it caught up in {time.monotonic() - began:.0f} s, at up to {share:.2f} times "
        f"its rack's cap of {cap} Mbps"
    )
