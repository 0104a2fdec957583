"""Sixteen stagings have ended their rounds, and wait for their windows. A drain then runs for ten
seconds. Its history, from which the web page draws the uplinks, has at most one point.

control: there are twelve stagings.
"""

# Slow: it takes half a minute, and a unit test of the history covers the cause.

from limits_lab import CONTROL, rack, run, scenario, soon, xml

STAGINGS = 12 if CONTROL else 16


def case(site):
    idle = rack("r03", 16, "64MiB", libvirt=False)
    site.up(scenario([rack("r01", 1, "1GiB"), rack("r02", 1, "1GiB"), idle]))
    site.virt("r01-h01").defineXML(xml("slow")).create()
    assert soon(lambda: "slow" in site.vms(), 30), "the domain is not listed"
    for n in range(1, STAGINGS + 1):
        assert site.gangway("stage", f"r03-h{n:02}")[0] == 0
    site.delay_arrivals("r02-h01", seconds=14)
    drain = site.ask("drain", "r01", "--to", "r02", "--max-pause", "30s", "--detach")["id"]
    progress = lambda: site.api(f"GET /v1/drains/{drain}")[1]
    assert soon(lambda: progress()["elapsed_seconds"] > 10, 20), progress()
    status, history = site.api(f"GET /v1/drains/{drain}/history")
    assert status == 200, history
    points = max((len(each["seconds"]) for each in history["uplinks"]), default=0)
    return (
        points < 3,
        f"beside {STAGINGS} stagings, 10 s of a drain have {points} points of history",
    )


run(case)
