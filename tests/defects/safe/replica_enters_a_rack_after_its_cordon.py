"""A replica is ordered into another rack, and its copy takes 10 s under the cap. That rack is cordoned
meanwhile, and gets the replica all the same. Control: it is cordoned before the order."""

# Slow: its set-up races a copy that takes 10 s.

from concurrent.futures import ThreadPoolExecutor

from common import lab_up
from harness import scenario, vms, wait_for
from ops import WITH_TRIGGER
from steps import STILL, judge


def case():
    guests = vms(count=1, rack="r04", memory="24MiB", **STILL)
    with lab_up(scenario(guests, hosts=(2, 2, 2, 1), cap="400Mbps")) as lab:
        lab.gangway("drain", "r04", "--to", "r01", "--max-pause", "60s")
        ((name, guest),) = lab.vms().items()
        (neighbour,) = set(guest["image_hosts"]) - {guest["host"]}
        lab.gangway("rack", "set-cap", "r01", "20Mbps")

        def holders_in_r02():
            return [host for host in lab.vms()[name]["image_hosts"] if host.startswith("r02")]

        if not WITH_TRIGGER:
            lab.gangway("cordon", "r02")
        with ThreadPoolExecutor() as pool:
            drain = pool.submit(lab.gangway, "drain", neighbour)
            wait_for(lambda: "a replica of its image goes to" in lab.gangway("events").stdout)
            lab.gangway("cordon", "r02")
            assert not holders_in_r02()
            drain.result()
        return bool(holders_in_r02()), f"after its cordon, r02 got replicas on {holders_in_r02()}"


judge(case)
