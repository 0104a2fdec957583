"""Shared by the scripts."""

import subprocess
import sys
import time
import traceback

from harness import BIN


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
