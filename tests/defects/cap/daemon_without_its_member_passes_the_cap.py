"""A control host stands in rack r01, which has the lowest cap that is accepted. Its control daemon
starts while its member of the store is down, and loads the records from another host.
With `control`, its member starts too.
"""

# Open: that load is not paced.
# Breaks: A10

import subprocess
import sys
import time

from common import attempt, lab_up
from harness import BIN, scenario, vms, wait_for
from steps import STILL, coordinator, edit_config, fullest_second_into, judge
from storage_lab import store_leader

BITS = 9e6


def case():
    guests = vms(count=1600, rack="r03", memory="16KiB", **STILL)
    with lab_up(scenario(guests, hosts=(1, 4, 4), cap="400Mbps")) as lab:
        hosts = lab.hosts()
        controls = {each for each in hosts if not hosts[each]["rack"]}
        name = max(controls - {coordinator(lab), store_leader(lab)})
        edit_config(lab, name, lambda config: config.update(rack="r01"))
        lab.command("strike", "kill", name)
        lab.command("undo")
        wait_for(lambda: attempt(lab, "rack", "set-cap", "r01", "8Mbps")[0] == 2)
        lab.gangway("rack", "set-cap", "r01", "400Mbps")
        lab.gangway("drain", "r03", "--to", "r02", "--max-pause", "60s")
        lab.gangway("rack", "set-cap", "r01", "9Mbps")
        inside = ["ip", "netns", "exec", hosts[name]["netns"]]
        children = [subprocess.Popen([*inside, "sleep", "100"])]

        def start():
            if "control" in sys.argv:
                lab.command("undo")
            else:
                daemon = [BIN / "gangwayd", "--config", lab.layout.host(name).config]
                children.append(subprocess.Popen(inside + daemon, stderr=subprocess.DEVNULL))
            time.sleep(10)

        try:
            time.sleep(5)  # the drain's last writes
            lab.command("strike", "kill", name)
            over = fullest_second_into(children[0].pid, start)
            assert all(child.poll() is None for child in children)
        finally:
            for child in children:
                child.kill()
        return over > BITS, f"{name} took {over / BITS:.2f} times its rack's cap in one second"


judge(case)
