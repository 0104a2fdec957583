"""A sender's large packets are lost in the core, and small ones pass, so its connections stay alive. Its
rack's leader dies, and it can reach neither the next one nor the store. The rack that it sends to loses the
store too, and so does not hear that those moves are aborted. The path mends, and TCP sends the stuck bytes
when the new leader grants the whole cap again. With `control` it does not mend.
"""

# Open: the new leader does not know of the bytes that wait in that sender's sockets.
# Breaks: A10

import subprocess
import sys
import time

from common import ask, lab_up
from harness import scenario, vms
from steps import STILL, judge, peaks

CAP = 40e6


def nft(namespace, rules):
    command = ["ip", "netns", "exec", namespace, "nft", "-f", "-"]
    subprocess.run(command, input=rules, text=True, check=True)


def lose(namespace, hook, table, packets):
    chain = f"chain only {{ type filter hook {hook} priority 0; {packets} drop; }}"
    nft(namespace, f"table ip {table} {{ {chain}; }}")


def case():
    guests = vms(count=15, memory="16MiB", **STILL)
    with lab_up(scenario(guests, hosts=(3, 2, 2), cap="40Mbps", host_memory="256MiB")) as lab:
        (leader,) = [
            each["leader"] for each in ask(lab, "status")["racks"] if each["name"] == "r01"
        ]
        other, sender = sorted({"r01-h01", "r01-h02", "r01-h03"} - {leader})
        rack, address = (lab.hosts()[sender][key] for key in ("netns", "address"))
        core = rack.removesuffix("r01") + "core"
        lab.start_drain(sender, "--to", "r02")
        lab.start_drain(other, "--to", "r03")
        time.sleep(4)

        lose(core, "forward", "storeless", "ip saddr 10.2.0.0/16 ip daddr 10.0.0.0/24")
        lose(core, "forward", "large", f"ip saddr {address} meta length > 300")
        time.sleep(0.3)  # it takes all the grants that it may hold
        lose(rack, "output", "apart", f"ip saddr {address} ip daddr != 10.2.0.0/16")
        lab.command("strike", "kill", leader)
        begin = time.monotonic_ns()
        time.sleep(4.5)  # TCP tries again 3.0 s and 6.2 s after the loss
        if "control" not in sys.argv:
            nft(core, "delete table ip large")
        time.sleep(5)
        fullest = peaks(lab, begin)[("r01", "out")] / CAP
        return fullest > 1, f"the fullest second had {fullest:.2f} times the cap"


judge(case)
