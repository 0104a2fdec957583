"""Alice's roll of r01 fails and is cancelled, and so is Bob's. A cordon "ends when all of them have
uncordoned it". But `is_in_anothers_roll()` finds the other's roll each time, and nothing records who has
let go. So r01 stays cordoned for "(a roll)", however often both uncordon it.
Control: both rolls are Alice's."""

import subprocess

from common import ask, lab_up
from harness import BIN, scenario, vms
from https import issue
from ops import WITH_TRIGGER, judge

PAUSE = ["--max-pause", "60s"]


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(2, 2))) as lab:

        def administrator(name):
            issue(lab, "admin", name)
            config = lab.layout.client_config.read_text().replace("/lab.", f"/{name}.")
            (file := lab.folder / f"{name}.toml").write_text(config)
            return lambda *words: subprocess.call([BIN / "gangway", "--config", file, *words])

        alice, bob = administrator("alice"), administrator("bob")
        for each in alice, bob if WITH_TRIGGER else alice:
            assert each("roll", "r01", "--reboots=false", "--run", "false", *PAUSE) != 0
            each("rolls", "cancel", ask(lab, "rolls", "list")[-1]["id"], "--ended")
        assert [roll["state"] for roll in ask(lab, "rolls", "list")] == ["CANCELLED"] * 2
        statuses = [each("uncordon", "r01") for each in (alice, bob, alice, bob)]
        cordoned = [rack["name"] for rack in ask(lab, "rack", "list") if rack["cordoned"]]
        return bool(cordoned), f"`uncordon` exited with {statuses}, and left {cordoned} cordoned"


judge(case)
