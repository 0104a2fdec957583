"""A domain is defined on a drained host after the drain's end. `drains watch` asks that host again, calls it
safe, and does not name the domain. With `control` it is defined before the drain.
"""

# Breaks: H6

from common import ask
from domains import xml
from ops import WITH_TRIGGER
from small import A, run


def case(lab, fleet):
    if WITH_TRIGGER:
        fleet.drain("r01")
    fleet.connection(A).defineXML(xml("standby"))
    if not WITH_TRIGGER:
        fleet.drain("r01")
    drain = ask(lab, "drains", "watch")
    listed = drain["inactive_domains"]
    return listed != [f"standby on {A}"], f"safe: {drain['safe_to_switch_off']}; inactive: {listed}"


run(case)
