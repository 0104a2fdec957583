"""Alice and Bob have each drained r01, and each ends with `uncordon r01 --return`, as the manual says.
Alice is told that r01 stays cordoned for Bob, who "can uncordon it". But unlike a plain `uncordon`, her
command has kept her own cordon too. So Bob is told the same of her, and the rack stays cordoned however
often both repeat it. Control: Alice leaves out `--return`."""

import subprocess

from common import ask, lab_up
from harness import BIN, scenario, vms
from https import issue
from ops import WITH_TRIGGER, judge

PAUSE = ["--max-pause", "60s"]
RETURN = ["--return", *PAUSE]


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(2, 2))) as lab:

        def administrator(name):
            issue(lab, "admin", name)
            config = lab.layout.client_config.read_text().replace("/lab.", f"/{name}.")
            (file := lab.folder / f"{name}.toml").write_text(config)
            return lambda *words: subprocess.call([BIN / "gangway", "--config", file, *words])

        alice, bob = administrator("alice"), administrator("bob")
        assert alice("drain", "r01", *PAUSE) == bob("drain", "r01", *PAUSE) == 0
        assert alice("uncordon", "r01", *(RETURN if WITH_TRIGGER else [])) == 1
        status = bob("uncordon", "r01", *RETURN)
        cordoned = [rack["name"] for rack in ask(lab, "rack", "list") if rack["cordoned"]]
        return bool(cordoned), f"the last return exited with {status}, and left {cordoned} cordoned"


judge(case)
