"""r01 was cordoned, its host r01-h01 was drained, and both were uncordoned, with no return. Later that host
is drained again, and the rack is given a cap. `uncordon r01-h01 --return` is to undo only the drains
"since the cordon". But `cordon_began()` takes the last change of the rack's record for the end of its old
cordon. So the guests of the first drain are moved too. Control: the cap is set before the second drain."""

from common import lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, judge

PAUSE = ["--max-pause", "60s"]


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(2, 2))) as lab:
        host = lab.vms()["web-0001"]["host"]
        lab.gangway("cordon", "r01")
        lab.gangway("drain", host, *PAUSE)
        lab.gangway("uncordon", "r01", host)
        steps = [["rack", "set-cap", "r01", "100Mbps"], ["drain", host, *PAUSE]]
        for step in reversed(steps) if WITH_TRIGGER else steps:
            lab.gangway(*step)
        print(lab.gangway("uncordon", host, "--return", *PAUSE).stdout)
        now = lab.vms()["web-0001"]["host"]
        return now == host, f"the guest that left {host} under an earlier cordon is on {now}"


judge(case)
