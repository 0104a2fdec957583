#!/usr/bin/python3
"""Shows the fullest second of `full-racks`, while three more drains into the same rack begin and end.

    bench/full_racks.py SEED...      as root, after `make build`
"""

import shutil
import sys
import tempfile
import time
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[1]
sys.path[:0] = [str(ROOT / "lab"), str(ROOT / "tests/e2e")]
from harness import Lab  # noqa: E402

for seed in map(int, sys.argv[1:]):
    document = tomllib.loads((ROOT / "scenarios/full-racks.toml").read_text()) | {"seed": seed}
    document["racks"].append({"name": "r03", "hosts": 3, "host_memory": "2MiB"})
    document["vms"].append({"name": "short", "rack": "r03", "count": 3, "memory": "2MiB"})
    lab = Lab(Path(tempfile.mkdtemp(prefix="gangway-full-racks-", dir="/var/tmp")))
    try:
        lab.up(document)
        long = lab.start_drain("r01", "--to", "r02")
        for host in ("r03-h01", "r03-h02", "r03-h03"):
            time.sleep(5)
            lab.drain(host, "--to", "r02")
        assert long.wait(300) == 0
        print(f"seed {seed}: the fullest second held {lab.audit()['peak_over_cap']} of the cap")
    finally:
        lab.down()
        shutil.rmtree(lab.folder)
