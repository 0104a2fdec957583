"""The disk of one of four destinations hangs. Its daemon goes on answering, so nothing ever leaves
that host.

Moves to it stand still, moves that it mirrors never commit, no host is named as slow, and the
drain gives up. So does a repeated drain. With `--control` that host's daemon is killed instead,
and the drain ends as safe.
"""

import fcntl
import json
import os
import subprocess
import sys
import time
import traceback
from pathlib import Path

from common import ask, lab_up
from harness import BIN, scenario, vms

FREEZE, THAW, VICTIM = 0xC0045877, 0xC0045878, "r02-h02"


def main():
    with lab_up(scenario(vms(count=12), hosts=(2, 4), host_memory="48MiB", cap="40Mbps")) as lab:
        folder = Path(lab.hosts()[VICTIM]["data_dir"])
        assert folder.is_mount(), "it needs the lab's own file systems"
        disk, frozen = os.open(folder, os.O_RDONLY), False
        try:
            ask(lab, "drain", "r01", "--max-pause", "5s", "--detach")
            time.sleep(1)
            if "--control" in sys.argv:
                lab.command("strike", "kill", VICTIM)
            else:
                frozen = fcntl.ioctl(disk, FREEZE, 0) == 0  # each write now waits, and none fails
            for words in (["drains", "watch"], ["drain", "r01", "--max-pause", "5s"])[
                : 1 + ("--twice" in sys.argv)
            ]:
                began = time.monotonic()
                done = subprocess.run(
                    [BIN / "gangway", "--config", lab.layout.client_config, *words, "--json"],
                    capture_output=True,
                    text=True,
                    timeout=400,
                )
                drain, guests = json.loads(done.stdout), lab.vms().values()
                print(
                    f"{' '.join(words[:2])}: exit {done.returncode} after {time.monotonic() - began:.0f} s; {drain['moves']['committed']} of {drain['moves']['guests']} committed;"
                    f" slow hosts {drain['slow_hosts']}; stalled on {drain['stalled_on']!r}"
                )
                print("  still in r01:", [vm["name"] for vm in guests if vm["rack"] == "r01"])
                print(
                    "  neither committed nor aborted:",
                    [f"{vm['name']} on {vm['host']}" for vm in guests if vm["uncommitted_source"]],
                )
            print(
                "  host list:",
                [
                    {key: host[key] for key in ("name", "live", "slow", "guests")}
                    for host in ask(lab, "host", "list")
                    if host["rack"] == "r02"
                ],
            )
        finally:
            if frozen:
                fcntl.ioctl(disk, THAW, 0)
            os.close(disk)
    print(
        "OK: the drain went round that host"
        if done.returncode == 0
        else "DEFECT: one hung disk stopped a drain for which three healthy hosts had room"
    )
    return int(done.returncode != 0)


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
