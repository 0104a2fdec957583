"""A backup from before a drain is accepted while the guest's real host is cut off. The drained host
is off, so the emulated guest is started on its neighbour. With `control`, no host is cut off.
"""

# Breaks: A5

import shutil
from pathlib import Path

from common import ask, confirm_off, hosts_with, lab_up
from harness import scenario, vms, wait_for
from ops import CONTROL, WITH_TRIGGER, judge, within
from storage_lab import await_marks
from test_wrong_store import disputing, exchange_store

GUEST = "web-0001"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(2, 2)), "--witness") as lab:
        exchange_store(lab, save_as="backup", put_back="backup")
        source = lab.vms()[GUEST]["host"]
        (neighbour,) = {"r01-h01", "r01-h02"} - {source}
        lab.drain("r01")
        await_marks(lab, neighbour, "r02-h01", "r02-h02")
        if WITH_TRIGGER:
            lab.command("strike", "partition", "r02")
        for target in [source, *CONTROL]:
            lab.command("strike", "power-loss", target)
        for name in CONTROL:
            store = Path(lab.hosts()[name]["data_dir"], "store")
            shutil.rmtree(store)
            shutil.copytree(lab.folder / "backup" / name, store)
        for name in CONTROL:
            lab.command("undo", "power-loss", name)
        wait_for(lambda: len(disputing(lab)) == (1 if WITH_TRIGGER else 3))
        lab.gangway("store", "accept", ask(lab, "status")["store_id"])
        confirm_off(lab, source)

        assert hosts_with(lab, GUEST)
        within(30, lambda: len(hosts_with(lab, GUEST)) > 1)
        print("vm list:", {key: lab.vms()[GUEST][key] for key in ("host", "state", "last_error")})
        return len(hosts_with(lab, GUEST)) > 1, f"the guest runs on {hosts_with(lab, GUEST)}"


judge(case)
