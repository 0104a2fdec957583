"""A client repeats the request that started a roll. That starts a second roll, which drains the rack
and runs its command again.

The reply to the first request is lost, so the command seems to hang. The operator goes on from
another machine, as docs/roll.md allows, and the roll is done. The first client's connection then
breaks, and it sends its request again, as docs/api.md says: "Every request is safe to repeat". A
roll keeps only its latest `runner`, so `same_roll()` in control/roll/roll_api.cc takes the
repeat for a new request.

control: nobody goes on meanwhile.
"""

import lost_reply
from common import ask, lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, judge


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        log = lab.folder / "runs"
        roll = (
            "roll",
            "r01",
            "--reboots=false",
            "--run",
            f"echo $GANGWAY_RACK >> {log}",
            "--max-pause",
            "60s",
        )

        def has_started():
            rolls = ask(lab, "rolls", "list")
            if rolls and WITH_TRIGGER:
                assert ask(lab, *roll)["id"] == rolls[0]["id"]
            return rolls

        lost_reply.WITH_TRIGGER = True  # the control loses its reply too
        lost_reply.with_lost_reply(lab, has_started, *roll)
        rolls, runs = len(ask(lab, "rolls", "list")), len(log.read_text().split())
        return (rolls, runs) != (1, 1), f"{rolls} rolls, and {runs} runs of the command on r01"


judge(case)
