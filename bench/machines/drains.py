"""Drains with Gangway or with `virsh migrate`, and records what the clients send and get."""

import argparse
import contextlib
import json
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

import sights
from gangway_lab import configs, linux, processes
from gangway_lab.client import Client
from gangway_lab.errors import LabError
from gangway_lab.layout import Layout
from gangway_lab.libvirt_host import virsh
from gangway_lab.spread import driver, machine
from gangway_lab.spread.plan import Plan
from virsh import Settings

CALLS = "calls.jsonl"
_ASK_EVERY = 5  # seconds


def await_the_start(arguments: argparse.Namespace) -> None:
    """Faults are timed from --at, so a drain must not begin later."""
    if arguments.at is None:
        return
    if time.time() > arguments.at:
        raise LabError(f"--at was {time.time() - arguments.at:.1f} s ago")
    time.sleep(arguments.at - time.time())


def kill_if_leader(host: str, logs: Path, at: float) -> None:
    """Kills this host's daemon at that Unix time, if it leads its rack. The lab restarts it."""
    time.sleep(max(0, at - time.time()))
    boot = machine.boots(logs)[-1]
    said = re.findall(r"(no longer )?leading the rack, ", boot.host(host).log.read_text())
    if said[-1:] != [""]:
        return
    config = str(boot.host(host).config)
    ours = processes.descendants(machine.live_reaper(boot))
    daemons = [processes.Process(pid) for pid in ours if config in processes.arguments(pid)]
    processes.send(daemons, signal.SIGKILL)


def go_back(plan: Plan, logs: Path) -> None:
    """It takes half of the link, since nothing is measured."""
    client = Client(Layout(logs / driver.FOLDER).client_config)
    cap = configs.bit_rate(max(plan.scenario.cap, plan.scenario.link / 2))
    if client.start("uncordon", *plan.scenario.drained, "--return", "--cap", cap).wait() != 0:
        raise LabError("not all guests have gone back")


def with_gangway(plan: Plan, arguments: argparse.Namespace) -> None:
    """A second client keeps asking for the list and the report meanwhile."""
    client = Client(Layout(arguments.logs / driver.FOLDER).client_config)
    over = threading.Event()

    def ask(*words: str) -> None:
        began, reply = time.time(), None
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        process = client.start("--json", *words, "--timeout", "5s", **pipes)
        output, said = process.communicate()
        with contextlib.suppress(ValueError):
            reply = json.loads(output)
        answer = {"status": process.returncode, "reply": reply, "said": said}
        sights.append(arguments.logs / CALLS, began=began, words=words, **answer)

    def keep_asking() -> None:
        is_last = False
        while not is_last:
            is_last = over.wait(_ASK_EVERY)
            ask("vm", "list")
            ask("drains", "report")

    def drive(create_only: bool) -> None:
        options = ["--cap", arguments.cap] if arguments.cap else []
        driver.drive(
            argparse.Namespace(**vars(arguments), options=options, create_only=create_only)
        )

    drive(create_only=True)
    await_the_start(arguments)
    asker = threading.Thread(target=keep_asking, daemon=True)
    asker.start()
    drive(create_only=False)
    over.set()
    asker.join()
    for guest in plan.scenario.leaving():
        ask("vm", "definition", guest.name)
    ask("events")


def with_virsh(plan: Plan, host: str, logs: Path, settings: Settings) -> None:
    """Sends this host's domains away. All domains are dealt to the destinations in turn."""
    scenario = plan.scenario
    hosts = [name for rack in scenario.destinations() for name in scenario.racks[rack].hosts]
    guests = sorted(scenario.leaving(), key=lambda guest: guest.host)
    files = machine.boots(logs)[-1].host(host)

    def move(number: int) -> None:
        name, began = guests[number].name, time.time()
        address = plan.addresses[hosts[number % len(hosts)]]
        virsh(files, *settings.arguments(guests[number], address))
        sights.append(logs / CALLS, began=began, words=["migrate", name], status=0)

    ours = [number for number, guest in enumerate(guests) if guest.host == host]
    linux.in_parallel(move, ours, settings.at_once)
