"""Two clones run in a rack of two hosts, and one of those is drained into a named rack. Its replica
of the other guest's image must go to a third rack, or the same pages would enter the first twice."""

from common import ask, lab_up
from harness import scenario, vms
from ops import judge


def case():
    clones = vms(count=2, memory="8MiB", zero=0, pools={"os": 1.0}, dirty="0kB/s")
    with lab_up(scenario(clones, hosts=(2, 2, 2), host_memory="12MiB")) as lab:
        lab.drain("r01", "--to", "r02")
        lab.gangway("uncordon", "r01")
        lab.gangway("drain", "r02-h01", "--to", "r01", "--max-pause", "60s")
        (stayed,) = [vm for vm in ask(lab, "vm", "list") if vm["host"] == "r02-h02"]
        holders = stayed["image_hosts"]
        return not any(host.startswith("r03") for host in holders), f"its image is on {holders}"


judge(case)
