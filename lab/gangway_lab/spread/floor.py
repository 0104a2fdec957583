"""`gangway-lab floor`: a plan's floor, worked out once for all of its runs."""

import argparse

from .. import configs
from ..errors import BadInput
from ..layout import write_json
from .plan import Plan


def floor(arguments: argparse.Namespace) -> int:
    """It takes the guests as they start. What they write until the command changes it little."""
    from ..audit import replay  # with numpy, which the machines do not have
    from ..audit.record import Record

    plan = Plan(arguments.dir)
    scenario, layout = plan.scenario, plan.layout(arguments.dir / "collated")
    configs.write_specs(layout, scenario, plan.witness)
    writes = {guest.name: 0 for guest in scenario.guests}
    to = scenario.to or scenario.destinations()
    command = {"event": "command", "ns": 0, "cap": scenario.cap, "to": to, "writes": writes}
    found = replay.floor(layout, Record(scenario, [command]))
    if found["floor_seconds"] is None:
        raise BadInput("only scripted and emulated guests have a floor before they run")
    write_json(plan.floor_file, found | {"to": to})
    print(f"floor {found['floor_seconds']:.1f} s")
    return 0
