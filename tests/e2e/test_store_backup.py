"""The store's backup and restore, by the steps in docs/store.md."""

import json
import os
import subprocess
from pathlib import Path

import pytest
from harness import BIN, needs_root, scenario, vms, wait_for
from test_wrong_store import CONTROL, await_check_ins, await_marks, disputing


@pytest.mark.long
@needs_root
def test_a_backup_is_restored_as_documented(lab):
    lab.up(scenario(vms(count=2), hosts=(1, 2)))
    hosts, certs = lab.hosts(), lab.layout.certificates
    port = json.loads(lab.layout.description.read_text())["ports"]["store"]
    backup = lab.folder / "backup.db"
    peers = {name: f"https://{hosts[name]['address']}:{port + 1}" for name in CONTROL}

    def etcdctl(name, *arguments):
        command = ["ip", "netns", "exec", hosts[name]["netns"], "etcdctl", *map(str, arguments)]
        subprocess.run(command, check=True, timeout=120, env=os.environ | {"ETCDCTL_API": "3"})

    def restore(name):
        store = Path(hosts[name]["data_dir"], "store")
        if store.exists():
            store.rename(store.with_name("moved-away"))
        store.mkdir()
        etcdctl(
            name,
            *("snapshot", "restore", backup, "--name", name, "--data-dir", store / "etcd"),
            *("--initial-cluster", ",".join(f"{each}={url}" for each, url in peers.items())),
            *("--initial-advertise-peer-urls", peers[name]),
        )

    def status():
        command = [BIN / "gangway", "--config", lab.layout.client_config, "status", "--json"]
        return json.loads(subprocess.run(command, capture_output=True).stdout or "{}")

    store_id = wait_for(lambda: status().get("store_id"))
    pids = [lab.log(guest)[-1]["pid"] for guest in lab.vms()]
    etcdctl(
        "control-1",
        *("--endpoints", f"https://{hosts['control-1']['address']}:{port}"),
        *("--cacert", certs / "ca.pem", "--cert", certs / "control-1.pem"),
        *("--key", certs / "control-1.key", "snapshot", "save", backup),
    )
    await_marks(lab)  # or a host may dispute the backup, sooner or later, or never
    for name in CONTROL:
        lab.command("strike", "wipe", name)

    # A restore on only some members neither serves nor is erased.
    for name in CONTROL[:2]:
        restore(name)
    lab.command("undo")
    log = lab.layout.host("control-1").store_log
    wait_for(lambda: "do so on control-3 too" in log.read_text())
    lab.command("strike", "power-loss", "control-3")
    restore("control-3")
    lab.command("undo")
    assert wait_for(lambda: status().get("store_id")) == store_id
    wait_for(lambda: len(disputing(lab)) == 3)
    lab.gangway("store", "accept", store_id)
    wait_for(lambda: (found := status().get("hosts")) and all(host["live"] for host in found))
    await_check_ins(lab)
    assert [lab.log(guest)[-1]["pid"] for guest in lab.vms()] == pids
    lab.drain("r01")
