"""Alice has drained r01 and Bob r02, and each ends with `uncordon r01 r02 --return`. That "lifts yours,
names the others and exits with 1, also with --return". But a refused return gives up only the places that
another holds too. So each keeps their own rack, and is told to wait for the other, however often both
repeat it. Control: Alice leaves out `--return`."""

import subprocess

from common import ask, lab_up
from harness import BIN, scenario, vms
from https import issue
from ops import WITH_TRIGGER, judge

PAUSE = ["--max-pause", "60s"]
UNCORDON, RETURN = ["uncordon", "r01", "r02"], ["--return", *PAUSE]


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(2, 1, 2))) as lab:

        def administrator(name):
            issue(lab, "admin", name)
            config = lab.layout.client_config.read_text().replace("/lab.", f"/{name}.")
            (file := lab.folder / f"{name}.toml").write_text(config)
            return lambda *words: subprocess.call([BIN / "gangway", "--config", file, *words])

        alice, bob = administrator("alice"), administrator("bob")
        assert bob("drain", "r02", *PAUSE) == alice("drain", "r01", *PAUSE) == 0
        assert alice(*UNCORDON, *(RETURN if WITH_TRIGGER else [])) == 1
        statuses = [each(*UNCORDON, *RETURN) for each in (bob, alice, bob)]
        cordoned = [rack["name"] for rack in ask(lab, "rack", "list") if rack["cordoned"]]
        return bool(cordoned), f"the returns exited with {statuses}, and left {cordoned} cordoned"


judge(case)
