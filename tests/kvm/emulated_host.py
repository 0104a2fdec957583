"""Runs inside.py on an emulated KVM host, and reads its results."""

import json
import subprocess
from pathlib import Path

from harness import BIN

ROOT = Path(__file__).resolve().parents[2]
PARTS = BIN.parent / "lib/gangway-lab/kvm"


def execute(folder, kernel, words, limit=3600, nodes=1):
    """Returns whether the command succeeded. What it has printed is in `folder`/output."""
    command = [ROOT / "lab/kvm/run", "--kernel", PARTS / kernel, "--share", folder]
    command += ["--nodes", str(nodes)]
    command += ["--cores", "6", "--memory", "6G", "--limit", str(limit), "--", *words]
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "output", "w") as output:
        return subprocess.call(command, cwd=ROOT, stdout=output, stderr=output) == 0


def run(folder, kernel, *job, **options):
    """Returns whether the job of inside.py succeeded, and its last result."""
    words = ["/usr/bin/python3", ROOT / "tests/kvm/inside.py", folder, *job]
    succeeded = execute(folder, kernel, words, **options)
    result = folder / "result.json"
    return succeeded, json.loads(result.read_text()) if result.exists() else {"moves": []}


def committed(result):
    return [move for move in result["moves"] if move["outcome"] == "COMMITTED"]


def pages_read(move, end):
    return int(move["stats"]["pause"][end]["pages_read"])


def wrongly_unread(move):
    pause = move.get("stats", {}).get("pause")  # an attempt may have ended before it paused
    return int(pause["pages_wrongly_unread"]) if pause else 0
