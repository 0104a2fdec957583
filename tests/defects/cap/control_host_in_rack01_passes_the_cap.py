"""A control host names its rack `rack01`. By drains.md that stands for `r01`, and a drain takes
it so. So r01 must keep room for the store, or that host passes its cap as it catches up.

control: it names its rack `r01`.
"""

import sys

from catching_up import is_whole, small_lab
from common import ask, attempt
from harness import etcdctl, transact, wait_for
from steps import edit_config, judge
from test_cap import running
from uplinks import fullest_second_into

RACK = "r01" if "control" in sys.argv else "rack01"


def case():
    with small_lab() as lab:
        status = ask(lab, "status")
        followers = {member["name"] for member in status["store"] if not member["leader"]}
        name = max(followers - {status["coordinator"]})
        edit_config(lab, name, lambda config: config.update(rack=RACK))
        lab.command("strike", "kill", name)
        lab.command("undo")
        wait_for(lambda: is_whole(lab))
        other = min({"control-1", "control-2"} - {name})
        keys = etcdctl(lab, "get", "--prefix", "--keys-only", "/gangway/", member=other).decode()
        key = next(key for key in keys.split() if key.endswith(name) and "settings" in key)
        wait_for(lambda: RACK.encode() in etcdctl(lab, "get", key, member=other))
        is_accepted = lambda cap: attempt(lab, "rack", "set-cap", "r01", f"{cap}Mbps")[0] == 0
        cap = next(filter(is_accepted, (8, 100)))

        lab.command("strike", "partition", name)
        failing = b'mod("absent") = "1"\n\nput absent ' + b"x" * 500_000 + b"\n\n\n"
        for _ in range(12):  # they are in the log, and add nothing to the database
            transact(lab, failing, other)

        def come_back():
            lab.command("undo")
            wait_for(lambda: is_whole(lab), 60)

        with running(lab, name, "sleep", "600") as inside:
            share = fullest_second_into(inside.pid, come_back) / cap / 1e6
        return share > 1, f"it caught up at {share:.2f} times its rack's cap of {cap} Mbps"


judge(case)
