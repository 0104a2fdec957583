"""Shared by the scripts."""

import contextlib
import os
import signal
import subprocess
import sys
import time
import traceback

from common import notes_on
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import BIN, wait_for


class NotSetUp(Exception):
    pass


def run(main):
    """main() returns whether the defect showed, and the verdict."""
    try:
        showed, verdict = main()
    except BaseException as error:
        traceback.print_exc()
        print(f"NOT SET UP: {error!r:.300}")
        sys.exit(2)
    print(("DEFECT: " if showed else "RIGHT: ") + verdict)
    sys.exit(1 if showed else 0)


def within(seconds, condition, step=0.05):
    """The first true value, or None."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(step)
    return value or None


def libvirt_hosts(*families, hosts=(1, 2), cap="400Mbps"):
    from virt import cluster

    document = cluster(*families, hosts=hosts, cap=cap, user="root")
    if not families:
        del document["vms"]
    return document


def start_drain(lab, *arguments, max_pause="60s"):
    """Its output goes to drain.out."""
    command = [BIN / "gangway", "--config", lab.layout.client_config, "drain", *arguments]
    with open(lab.folder / "drain.out", "a") as out:
        drain = subprocess.Popen([*command, "--max-pause", max_pause], stdout=out, stderr=out)
    lab._drains.append(drain)
    return drain


def show_log(lab, host, *words, last=6):
    lines = lab.layout.host(host).log.read_text().splitlines()
    for line in [line for line in lines if not words or any(word in line for word in words)][
        -last:
    ]:
        print(f"  {host}: {line[:260]}")


def states(hosts, name):
    return {host: copy.state for host, copy in hosts.copies(name).items()}


@contextlib.contextmanager
def deaf_to_the_store(lab, host):
    """What the control hosts send to that host is lost. All else arrives."""
    known = lab.hosts()
    controls = ", ".join(
        each["address"] for name, each in known.items() if name.startswith("control")
    )
    rule = f"ip saddr {{ {controls} }} ip daddr {known[host]['address']} drop"
    nft = ["ip", "netns", "exec", known[host]["netns"], "nft"]
    table = (
        f"table ip deaf {{\n chain arriving {{ type filter hook input priority 0; {rule}; }}\n}}\n"
    )
    subprocess.run([*nft, "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run([*nft, "delete table ip deaf"], check=True)


@contextlib.contextmanager
def handed_over_unheard(lab, guest, max_pause="60s"):
    """Drains r01. The domain's handover is decided, and its destination has not heard so. Yields the drain, and the
    destination's QEMU and name."""
    from virt import qemu_processes

    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(guest, "paused", None)
    drain = start_drain(lab, "r01", max_pause=max_pause)
    wait_for(lambda: breakpoints.caught_on(guest, "paused"))
    [(qemu, host)] = [
        each for each in qemu_processes(lab, guest).items() if not each[1].startswith("r01")
    ]
    processes.freeze([qemu])
    breakpoints.release(guest, "paused", None)
    wait_for(lambda: notes_on(lab, host, "hold"))  # the root has arrived
    with deaf_to_the_store(lab, host):
        os.kill(qemu, signal.SIGCONT)
        if not within(120, lambda: lab.vms()[guest]["host"] == host):
            raise NotSetUp("the handover was not decided")
        yield drain, qemu, host
