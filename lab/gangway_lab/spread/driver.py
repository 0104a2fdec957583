"""`gangway-lab drive`: the administrator's commands, from any one of the machines."""

import contextlib
import math
import time
from pathlib import Path
from typing import Any

from .. import configs, drain, errors, network
from ..client import Client
from ..events import Events
from ..scenario import CONTROL_HOSTS
from . import clock
from .plan import Plan

FOLDER = "drive"
_TIMEOUT = 300  # seconds: for all hosts to start, and for guests to be recovered
_NOT_SAFE = 3  # the exit status of such a drain's report
_FLOORS = 3
_LEAST_DEADLINE = 90  # seconds, which leaves a small drain time for its faults


def drive(arguments):
    plan = Plan(arguments.dir)
    scenario, layout = plan.scenario, plan.layout(arguments.logs / FOLDER)
    events, client = Events(layout.events), Client(layout.client_config)
    command, terms = drain.command_for(
        scenario, plan.witness, arguments.options, layout.drain_reports / "drain.json"
    )
    if not layout.drain_reports.exists():
        api = [(plan.addresses[name], network.PORTS["api"]) for name in CONTROL_HOSTS]
        configs.write_client(layout, layout.client_config, api)
        configs.write_definitions(layout, scenario, lambda name: layout.guest_spec(name).name)
        client.wait_for_hosts(len(scenario.hosts()), _TIMEOUT)
        client.create_guests(scenario, layout.definitions)
        client.wait_for_guests([guest.name for guest in scenario.domains()], _TIMEOUT)
        layout.drain_reports.mkdir()
        print(f"lab: the guests run; use GANGWAY_CONFIG={layout.client_config}", flush=True)
        time.sleep(scenario.after)
    clock.note(events, plan.addresses)
    if arguments.create_only:
        return 0
    events.add("command", **terms)
    status = drain.wait(client.start(*command), _deadline(plan, terms))
    events.add("returned", status=status)
    if status is None:
        _cancel(client, layout.drain_reports / "drain.json")
    events.add("listed", vms=_list_once_all_run(client))
    clock.note(events, plan.addresses)
    return errors.ERROR if status is None else status


def _deadline(plan: Plan, terms: dict[str, Any]) -> float:
    """Machines cost money, and a drain that takes this long has already missed its aim."""
    floor = plan.floor(terms)
    longest = max(_FLOORS * floor["floor_seconds"], _LEAST_DEADLINE) if floor else math.inf
    return min(plan.scenario.deadline, longest)


def _cancel(client: Client, report: Path) -> None:
    """The records of a drain that was given up on can still be judged."""
    for words in ("drains", "cancel"), ("drains", "watch"):
        drain.wait(client.start(*words), _TIMEOUT)
    with contextlib.suppress(errors.LabError):
        report.write_text(client.run("--json", "drains", "report", statuses=(0, _NOT_SAFE)))


def _list_once_all_run(client):
    deadline = time.monotonic() + _TIMEOUT
    while True:
        try:
            vms = {vm["name"]: {key: vm[key] for key in ("host", "state")} for vm in client.vms()}
        except errors.LabError:
            vms = None
        running = vms is not None and all(vm["state"] == "running" for vm in vms.values())
        if running or time.monotonic() > deadline:
            return vms
        time.sleep(1)
