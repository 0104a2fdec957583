"""`copies` is lowered from 2 to 1 while a drain is open, or the coordinator passes to a control
host that has 1. A mirror then loses power just as a guest is handed over. The move still needs
two replicas, but the coordinator orders only one. With `control` the setting stays 2.
"""

from common import lab_up
from gangway_lab.breakpoints import Breakpoints
from harness import scenario, vms, wait_for
from ops import CONTROL, WITH_TRIGGER, all_live, judge, last_line, reconfigure


def case():
    with lab_up(scenario(vms(count=1, memory="8MiB"), hosts=(1, 4))) as lab:
        breakpoints = Breakpoints(lab.layout)
        lab.gangway("rack", "set-cap", "r01", "2Mbps")
        lab.gangway("drain", "r01", "--detach", "--max-pause", "60s")
        lab.gangway("drains", "pause")
        reconfigure(
            lab, CONTROL, lambda config: config["control"].update(copies=1 if WITH_TRIGGER else 2)
        )
        lab.gangway("rack", "set-cap", "r01", "none")
        breakpoints.set("web-0001", "resumed", None)
        for host in lab.hosts():
            if host.startswith("r02"):
                lab.command("strike", "slow-disk", host)  # so that the first sync has not ended
        lab.gangway("drains", "resume")
        wait_for(lambda: breakpoints.caught_on("web-0001", "resumed"))
        owner = lab.vms()["web-0001"]["host"]
        lab.command("strike", "kill", owner)
        breakpoints.release("web-0001", "resumed", None)
        lab.command("undo")
        all_live(lab)
        status, line = last_line(lab, "drains", "watch", timeout=150)
        guest = lab.vms()["web-0001"]
        print("drains watch:", status, line)
        print(
            {key: guest.get(key) for key in ("host", "state", "image_hosts", "uncommitted_source")}
        )
        if status != 0:
            print(
                "a second drain:", last_line(lab, "drain", "r01", "--max-pause", "60s", timeout=20)
            )
        return (
            status != 0,
            "the move never commits, with every host live" if status != 0 else "the move committed",
        )


judge(case)
