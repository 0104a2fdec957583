"""A backup of the store is taken during a drain, while a guest's move is not yet committed. Later the guest
is moved on, and the host in between is switched off. The backup is restored and accepted. The coordinator
gives the guest back to its first source, which makes the record's epoch that of the running guest. So
that is ended, and the guest is booted afresh. With `control` the backup is taken after the first drain.
"""

# Breaks: B4, C1, A7

import json
import os
import subprocess
from pathlib import Path

from common import ask, confirm_off, lab_up
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import scenario, vms, wait_for
from ops import CONTROL, WITH_TRIGGER, judge, within
from storage_lab import await_marks
from test_wrong_store import disputing

GUEST = "web-0001"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2, 2)), "--witness") as lab:
        hosts, certs, backup = lab.hosts(), lab.layout.certificates, lab.folder / "backup.db"
        port = json.loads(lab.layout.description.read_text())["ports"]["store"]
        peers = {name: f"https://{hosts[name]['address']}:{port + 1}" for name in CONTROL}

        def etcdctl(name, *arguments):
            command = ["ip", "netns", "exec", hosts[name]["netns"], "etcdctl", *map(str, arguments)]
            subprocess.run(
                command, check=True, capture_output=True, env=os.environ | {"ETCDCTL_API": "3"}
            )

        def save():
            etcdctl(
                "control-1",
                *("--endpoints", f"https://{hosts['control-1']['address']}:{port}"),
                *("--cacert", certs / "ca.pem", "--cert", certs / "control-1.pem"),
                *("--key", certs / "control-1.key", "snapshot", "save", backup),
            )

        breakpoints = Breakpoints(lab.layout)
        breakpoints.set(GUEST, "resumed", None)
        drain = lab.start_drain("r01", "--to", "r02")
        wait_for(
            lambda: breakpoints.caught_on(GUEST, "resumed")
            and lab.vms()[GUEST]["uncommitted_source"]
        )
        if WITH_TRIGGER:
            save()
        breakpoints.release(GUEST, "resumed", None)
        assert drain.wait(120) == 0
        if not WITH_TRIGGER:
            save()
        lab.drain("r02", "--to", "r03")
        pid = lab.log(GUEST)[-1]["pid"]
        await_marks(lab, "r01-h01", "r03-h01", "r03-h02")
        lab.command("strike", "power-loss", "r02")

        for name in CONTROL:
            lab.command("strike", "wipe", name)
        for name in CONTROL:
            store = Path(hosts[name]["data_dir"], "store")
            store.mkdir()
            etcdctl(
                name,
                *("snapshot", "restore", backup, "--name", name, "--data-dir", store / "etcd"),
                *("--initial-cluster", ",".join(f"{each}={url}" for each, url in peers.items())),
                *("--initial-advertise-peer-urls", peers[name]),
            )
        lab.command("undo", "wipe")
        wait_for(lambda: len(disputing(lab)) == 3)
        runs = lambda: str(lab.layout.guest_spec(GUEST)) in processes.arguments(pid)
        assert runs()
        lab.gangway("store", "accept", ask(lab, "status")["store_id"])
        confirm_off(lab, "r02-h01", "r02-h02")
        if within(40, lambda: not runs()):
            within(30, lambda: lab.log(GUEST)[-1]["pid"] != pid)
        print("the guest's log:", [(e["event"], e["host"], e["writes"]) for e in lab.log(GUEST)])
        for event in ask(lab, "events")[-4:]:
            print("  event:", event["kind"], event["subject"], event["text"])
        print("vm list:", {key: lab.vms()[GUEST][key] for key in ("host", "state", "last_error")})
        return not runs(), "the running guest was " + ("left alone" if runs() else "ended")


judge(case)
