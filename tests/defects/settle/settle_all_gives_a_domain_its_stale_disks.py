"""A guest with local disks writes at its destination, and stops there. The store is restored while the source still
reads its old disks. `vm settle --all` must not take the source's paused copy for the guest.

Control: the source has ended its check by then.
"""

# Breaks: Q2
# Slow: it copies and reads 1 GiB.

import contextlib
import json
import shutil
import subprocess

from common import attempt, json_in
from disks_lab import hand_over_and_starve_the_source, run_with_disks
from harness import etcdctl, wait_for
from local_files import DESTINATION, SOURCE
from small import CONTROL, soon


def restore(lab, backup):
    port = json.loads(lab.layout.description.read_text())["ports"]["store"] + 1
    urls = {name: f"https://{lab.hosts()[name]['address']}:{port}" for name in CONTROL}
    members = ",".join(f"{name}={url}" for name, url in urls.items())
    for name in CONTROL:
        lab.command("strike", "kill", name)
    soon(lambda: False, 11)  # until the old coordinator's lease has ended for every host
    for name in CONTROL:
        shutil.rmtree(store := lab.layout.host(name).data_dir / "store")
        store.mkdir()
        command = ["etcdctl", "snapshot", "restore", backup, "--name", name]
        command += ["--data-dir", store / "etcd", "--initial-cluster", members]
        command += ["--initial-advertise-peer-urls", urls[name]]
        subprocess.run(command, check=True, capture_output=True)
    lab.command("undo", "kill")


def is_accepted(lab):
    with contextlib.suppress(ValueError, KeyError):
        status = json_in(attempt(lab, "status", "--json", timeout=10)[1])
        if status["disputes"]:
            attempt(lab, "store", "accept", status["store_id"])
        return not status["disputes"] and all(host["live"] for host in status["hosts"])


def case(lab, fleet):
    etcdctl(lab, "snapshot", "save", backup := lab.folder / "backup.db")
    db = hand_over_and_starve_the_source(lab, fleet, DESTINATION)
    fleet.change(DESTINATION)
    db.destroy()
    restore(lab, backup)
    wait_for(lambda: is_accepted(lab))
    is_decided = lambda said: "Settled" in said and "try again" not in said
    wait_for(lambda: is_decided(attempt(lab, "vm", "settle", "--all")[1]))
    lab.command("undo")
    has_name = soon(lambda: "db.qcow2" in fleet.names(SOURCE), 15)
    return has_name, f"the source's stale disk has {'its' if has_name else 'a hidden'} name"


run_with_disks(case)
