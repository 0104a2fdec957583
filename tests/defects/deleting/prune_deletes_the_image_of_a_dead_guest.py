"""A host reaches its rack, but no control host. Its guest's process ends, and `vm list` says `stopped`.
`image prune --older-than` deletes that guest's image all the same, so it is rebooted and not restored.
With `control` nothing is pruned. With `named` the guest is named. With `quick` there is no fault of the
network: the prune comes just after the process has ended.
"""

import os
import signal
import subprocess
import sys

from common import ask, lab_up
from harness import scenario, vms, wait_for
from ops import CONTROL, WITH_TRIGGER, judge, last_line


def case():
    # No host has room for both guests, so one of them is not on the leader.
    with lab_up(scenario(vms(count=2, memory="4MiB"), hosts=(2, 3), host_memory="6MiB")) as lab:
        lab.gangway("drain", "r01", "--max-pause", "60s")
        leaders = {rack["leader"] for rack in ask(lab, "rack", "list")}
        guest = next(each for each in lab.vms().values() if each["host"] not in leaders)
        name, host = guest["name"], lab.hosts()[guest["host"]]
        assert len(guest["image_hosts"]) == 2

        def nft(rules):
            command = ["ip", "netns", "exec", host["netns"], "nft", "-f", "-"]
            subprocess.run(command, input=rules, text=True, check=True)

        far = ", ".join(lab.hosts()[each]["address"] for each in CONTROL)
        drop = f"ip saddr {host['address']} ip daddr {{ {far} }} drop;"
        drop = "" if "quick" in sys.argv else drop
        nft("table ip apart { chain leaving { type filter hook output priority 0; %s }; }" % drop)
        pid = lab.log(name)[-1]["pid"]
        assert b"gangway-guest" in open(f"/proc/{pid}/cmdline", "rb").read()
        assert str(lab.folder).encode() in open(f"/proc/{pid}/cmdline", "rb").read()
        os.kill(pid, signal.SIGKILL)
        if drop:
            wait_for(lambda: lab.vms()[name]["state"] == "stopped")
        print("listed:", {key: lab.vms()[name][key] for key in ("state", "note", "image_hosts")})
        if WITH_TRIGGER:
            which = [name] if "named" in sys.argv else ["--older-than", "1ms"]
            print("prune:", last_line(lab, "image", "prune", *which))
        nft("delete table ip apart")
        starts = lambda: [e for e in ask(lab, "events") if e["kind"] in ("restored", "rebooted")]
        kind = wait_for(starts, 120)[0]["kind"]
        print(lab.gangway("events", "--limit", "3").stdout)
        return kind == "rebooted", f"the guest had a committed image when it died, and was {kind}"


judge(case)
