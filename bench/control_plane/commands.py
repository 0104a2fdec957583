#!/usr/bin/python3
"""Times an administrator's commands against 40 simulated racks with 25,600 guests. See run.py."""

import contextlib
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from run import BIN, Cluster

RACKS = " ".join(f"r{i:03}" for i in range(1, 41))
QUESTIONS = [
    "vm list",
    "vm list --json",
    "vm list --rack r007",
    "vm show r007-h07-g07",
    "host list",
    "rack list",
    "drains list",
    "events",
    "status",
    "vm move r007-h07-g07 --to r020 --dry-run",
    "uncordon r001 --return --dry-run",
    f"roll {RACKS} --run true --dry-run",
    "rolls list",
    "rolls report",
    "drains report",
    "drain r005 r006 --dry-run",
    "stage r005 --dry-run",
    "doctor r005",
    "doctor",
]
CHANGES = [
    "cordon r009",
    "uncordon r009",
    "group set db --separate-racks",
    "stage r006 --detach",
    "drain r005 --detach",
    "drains set-max-pause 2s",
    "vm move r007-h07-g07 --to r020 --detach",
    "uncordon r001 --return --cap 400Gbps --detach",
]


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(root, stack)
        cluster.start_racks(40)

        def seconds(words: str) -> str:
            start = time.monotonic()
            client = [str(BIN / "gangway"), "--config", "client.toml", *words.split()]
            done = subprocess.run(client, cwd=root, capture_output=True, text=True)
            if done.returncode not in (0, 3):  # a roll would stop at a silent host
                raise SystemExit(done.stderr)
            return f"{time.monotonic() - start:.2f}"

        roll = cluster.gangway(
            "roll", "r001", "r002", "r003", "--reboots=false", "--run", "true", "--cap", "400Gbps"
        )
        print(f"a roll of 1,920 guests: {roll['moves']['committed']} moves", flush=True)
        for words in QUESTIONS + CHANGES:
            times = ", ".join(seconds(words) for _ in range(3 if words in QUESTIONS else 1))
            print(f"{words.replace(RACKS, 'RACK...')}: {times} s", flush=True)


if __name__ == "__main__":
    main()
