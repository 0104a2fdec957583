"""The alert for a host whose libvirtd is dead ends for good when the coordinator changes.

operations.md: `GangwayGuestsUnknown` means that "a host cannot tell whether guests run". Its rule in
packaging/alerts.yml counts the guests in the state `unknown`, and a new coordinator knows none of
that host's. `GangwayHostUnreachable` heeds `gangway_host_guests_unknown` only if the host is not
up. So no alert fires, although nobody can tell whether the domain runs.

control: the coordinator does not change.
"""

import re
from pathlib import Path

from recorded_case import IS_CONTROL, main, need
from recorded_lab import CONTROL


def firing(metrics, host):
    """The shipped rules about hosts and unknown guests that are true of that host."""

    def value(match):
        wanted = f'host="{host}"' if match[1].startswith("gangway_host_") else 'state="unknown"'
        found = re.search(rf"(?m)^{match[1]}{{.*{wanted}.*}} (\S+)$", metrics)
        return found[1] if found else "0"

    rules = Path("packaging/alerts.yml").read_text()
    pattern = r"(?s)alert: (\w+)\s+expr: (?:>-)?(.*?)\n\s+(?:for|labels):"
    return [
        name
        for name, rule in re.findall(pattern, rules)
        if "unknown" in rule and eval("(%s)" % re.sub(r"(gangway_\w+)(\{.*?\})?", value, rule))
    ]


def case(rig):
    def alerts():
        n = CONTROL.index(need(rig.status(60), "status")["coordinator"])
        call = rig.ask("metrics", "GET /metrics", only=n)
        return firing(need(call["ok"] and call["reply"], call), "r01-h01")

    rig.define("web", "r01-h01", 30, 10)
    need(rig.soon(30, rig.vms), "it is listed")
    need(not alerts(), "no alert fires at first")
    rig.strike("kill-libvirtd", "r01-h01")
    need(rig.soon(40, alerts), "an alert tells of the dead libvirtd")
    if not IS_CONTROL:
        old = rig.status()["coordinator"]
        mend = rig.strike("kill", old)
        others = set(CONTROL) - {old}
        need(rig.soon(60, lambda: rig.status(60)["coordinator"] in others), "a new coordinator")
        mend()
        need(rig.soon(60, rig.is_healthy), "every host is live")
    found = rig.soon(20, alerts)
    return bool(found), f"libvirtd is still dead, and the alerts are {found}"


main(case)
