"""A way to make one domain's move slow, and the steps of docs/store.md."""

import contextlib
import json
import shutil
import subprocess
from fleet_lab import wait_for
from harness import etcdctl_command

CONTROL = ["control-1", "control-2", "control-3"]


@contextlib.contextmanager
def slow_arrival(fleet, name):
    """That domain's new QEMU is slow to start, as lab/README.md describes. Yields a test of whether one waits."""
    (gate := fleet.lab.folder / f"gate-{name}").touch()
    scripts = [fleet.lab.layout.host(host).libvirt / "etc/lab-incoming" for host in fleet.uris]
    for script in scripts:
        script.write_text(
            f'case "$1" in guest={name},*) echo | dd of={gate} conv=nocreat; while [ -e {gate} ]; do sleep 0.1; done;; esac'
        )
    try:
        yield gate.read_text
    finally:
        for file in (*scripts, gate):
            file.unlink(missing_ok=True)


def is_only_on(fleet, name, place):
    copies = fleet.copies(name)
    return len(copies) == 1 and all(
        host.startswith(place) and copy.state == "running" for host, copy in copies.items()
    )


def back_up(lab):
    inside = ["ip", "netns", "exec", lab.hosts()[CONTROL[0]]["netns"], *etcdctl_command(lab)]
    subprocess.run(
        [*inside, "snapshot", "save", backup := lab.folder / "backup.db"],
        check=True,
        capture_output=True,
    )
    return backup


def restore(lab, backup):
    port = json.loads(lab.layout.description.read_text())["ports"]["store"] + 1
    urls = {name: f"https://{lab.hosts()[name]['address']}:{port}" for name in CONTROL}
    for name in CONTROL:
        shutil.rmtree(store := lab.layout.host(name).data_dir / "store")
        store.mkdir()
        subprocess.run(["etcdctl", "snapshot", "restore", backup, "--name", name, "--data-dir", store / "etcd", "--initial-cluster",
                        ",".join(f"{n}={url}" for n, url in urls.items()), "--initial-advertise-peer-urls", urls[name]], check=True, capture_output=True)  # fmt: skip


def accept(fleet):
    """Until no host disputes the store, and all are live."""
    accepted = []

    def is_followed():
        status = json.JSONDecoder().raw_decode(fleet.run("status", "--json", quiet=True)[1])[0]
        if status["disputes"]:
            accepted.append(fleet.run("store", "accept", status["store_id"]))
        return accepted and not status["disputes"] and all(host["live"] for host in status["hosts"])

    wait_for(is_followed, 60)
