"""A drain's last pause is over its limit, and a script starts the next drain at once. The next scrape must
still have what GangwayPauseTooLong needs. With `control` no other drain follows.
"""

# Breaks: the alert GangwayPauseTooLong (operations.md)

import re
import subprocess
import time
import tomllib

from common import ask, lab_up
from gangway_lab.breakpoints import Breakpoints
from harness import scenario, vms, wait_for
from ops import WITH_TRIGGER, judge


def scrape(lab):
    config = tomllib.loads(lab.layout.client_config.read_text())
    tls = config["tls"]
    command = ["curl", "-sSk", "--noproxy", "*", "--cert", tls["certificate"], "--key", tls["key"]]
    command += [f"https://{address}/metrics" for address in config["api"]]
    read = lambda: subprocess.check_output(command, text=True)
    text = wait_for(lambda: "gangway_coordinator 1" in (each := read()) and each)
    return sum(map(int, re.findall(r"^gangway_drain_pauses_over_limit_total\S* (\d+)", text, re.M)))


def case():
    with lab_up(scenario(vms(count=1), hosts=(2, 2, 2))) as lab:
        (guest,) = lab.vms()
        breakpoints = Breakpoints(lab.layout)
        breakpoints.set(guest, "committed", None)
        drain = lab.start_drain("r01", "--to", "r02", max_pause="2s")
        wait_for(lambda: breakpoints.caught_on(guest, "committed"))
        time.sleep(2.5)  # the long pause itself
        before = scrape(lab)
        breakpoints.release(guest, "committed", None)
        assert drain.wait(120) == 0
        over = ask(lab, "drains", "report")["drain"]["moves"]["pauses_over_limit"]
        assert over > 0 and before == 0
        if WITH_TRIGGER:
            lab.gangway("drain", "r03")
        seen = scrape(lab)
        return (
            seen < over,
            f"the report has {over} pauses over the limit, and the next scrape {seen}",
        )


judge(case)
