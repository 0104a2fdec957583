"""A control host stands in rack r01, which has the lowest cap that is accepted. The store is healthy, and has
800 guests. That host's daemons are restarted, as for an upgrade. Its member is not behind, so
neither daemon need read the whole store from the other members.
With `control` nothing restarts.
"""

# Open: the control daemon loads the records from any member.
# Breaks: A10
# Slow: it starts and drains 800 guests.

import subprocess
import sys
import time

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from steps import STILL, coordinator, edit_config, fullest_second_into, judge
from storage_lab import store_leader

BITS = 9e6


def case():
    guests = vms(count=800, rack="r03", memory="16KiB", **STILL)
    with lab_up(scenario(guests, hosts=(1, 4, 4), cap="400Mbps")) as lab:
        hosts = lab.hosts()
        controls = {each for each in hosts if not hosts[each]["rack"]}
        name = max(controls - {coordinator(lab), store_leader(lab)})
        edit_config(lab, name, lambda config: config.update(rack="r01"))
        lab.command("strike", "kill", name)
        lab.command("undo")
        wait_for(lambda: attempt(lab, "rack", "set-cap", "r01", "8Mbps")[0] == 2)
        lab.gangway("rack", "set-cap", "r01", "400Mbps")
        ask(lab, "drain", "r03", "--to", "r02", "--max-pause", "60s")
        lab.gangway("rack", "set-cap", "r01", "9Mbps")
        holder = subprocess.Popen(["ip", "netns", "exec", hosts[name]["netns"], "sleep", "100"])
        try:
            time.sleep(5)  # the drain's last writes
            if "control" not in sys.argv:
                lab.command("strike", "kill", name)
            over = fullest_second_into(holder.pid, lambda: (lab.command("undo"), time.sleep(15)))
        finally:
            holder.kill()
        assert all(member["healthy"] for member in ask(lab, "status")["store"])
        return over > BITS, f"{name} took {over / BITS:.2f} times its rack's cap in one second"


judge(case)
