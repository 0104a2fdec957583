"""The store is restored in etcd's standard way, with `etcdctl snapshot save` and `snapshot
restore`.
"""

# Open: expected to fail until this defect is fixed.

import json
import os
import subprocess
import time
from pathlib import Path

from common import ask, lab_up
from harness import scenario, vms
from storage_lab import CONTROL, etcdctl, main, store_answers, tail, within


def case():
    with lab_up(scenario(vms(count=2), hosts=(1, 2))) as lab:
        before = ask(lab, "status")["store_id"]
        backup = lab.folder / "backup.db"
        assert etcdctl(lab, "control-1", "snapshot", "save", backup).returncode == 0
        for name in CONTROL:
            lab.command("strike", "wipe", name)

        hosts, port = lab.hosts(), json.loads(lab.layout.description.read_text())["ports"]["store"]
        url = lambda name: f"https://{hosts[name]['address']}:{port + 1}"
        folder = lambda name: Path(hosts[name]["data_dir"], "store")
        for name in CONTROL:
            folder(name).mkdir()
            subprocess.run(
                [
                    "etcdctl",
                    "snapshot",
                    "restore",
                    backup,
                    "--name",
                    name,
                    "--data-dir",
                    folder(name) / "etcd",
                    "--initial-cluster",
                    ",".join(f"{each}={url(each)}" for each in CONTROL),
                    "--initial-advertise-peer-urls",
                    url(name),
                ],
                check=True,
                capture_output=True,
                env=os.environ | {"ETCDCTL_API": "3"},
            )
        has_records = lambda: [
            name
            for name in CONTROL
            if any(
                b"/gangway/guests/web-0001" in db.read_bytes() for db in folder(name).rglob("db")
            )
        ]
        print("disks with the guests' records, after the restore:", has_records())
        assert has_records() == CONTROL

        lab.command("undo")
        within(30, lambda: store_answers(lab))
        time.sleep(3)
        print("and after the supervisors have started:", has_records())
        tail(lab.layout.host("control-1").store_log, 3, "has a log up to")
        if has_records():
            return False, "the restored data was kept"
        print(
            "store id before:",
            before,
            "and now:",
            ask(lab, "status")["store_id"],
            "; guests:",
            list(lab.vms()),
        )
        return (
            True,
            "the supervisors erased all three restored databases, and founded an empty store",
        )


main(case)
