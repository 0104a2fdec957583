"""Two of the three control hosts stand in r01, so `gangway drain r01` is refused. While a drain of
that rack's hosts is open, the same command joins it, and ends with that drain's "safe". With
`control` the other drain has ended before.
"""

# Breaks: E2 E4

from concurrent.futures import ThreadPoolExecutor

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from gangway_lab.breakpoints import Breakpoints
from ops import CONTROL, WITH_TRIGGER, judge, last_line, reconfigure, within

IN_THE_RACK = CONTROL[:2]


def case():
    with lab_up(scenario(vms(count=2, memory="1MiB"), hosts=(2, 2))) as lab:
        reconfigure(lab, IN_THE_RACK, lambda config: config.update(rack="r01"))
        assert within(120, lambda: "no majority" in last_line(lab, "drain", "r01", "--dry-run")[1])
        print("alone:", *last_line(lab, "drain", "r01"))

        breakpoints = Breakpoints(lab.layout)
        breakpoints.set("web-0001", "paused", None)
        of_hosts = lab.start_drain("r01-h01", "r01-h02")
        wait_for(lambda: breakpoints.caught_on("web-0001", "paused"))
        if not WITH_TRIGGER:
            breakpoints.release("web-0001", "paused", None)
            assert of_hosts.wait(120) == 0
        with ThreadPoolExecutor() as pool:
            of_rack = pool.submit(last_line, lab, "drain", "r01")
            wait_for(lambda: of_rack.done() or ask(lab, "rack", "list")[0]["cordoned"])
            if WITH_TRIGGER:
                breakpoints.release("web-0001", "paused", None)
            status, line = of_rack.result()
        print("gangway drain r01:", status, line)
        if status != 0:
            return False, "the rack is not called safe"
        for place in ("r01", *IN_THE_RACK):
            lab.command("strike", "power-loss", place)
        serves = within(20, lambda: attempt(lab, "--timeout", "5s", "vm", "list")[0] == 0)
        return (
            True,
            f"it exited with 0; without the rack the store {'serves' if serves else 'is down'}",
        )


judge(case)
