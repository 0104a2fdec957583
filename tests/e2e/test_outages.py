"""One end of a move is away for a while, and no page crosses the core again."""

import json
import os
import socket
import subprocess
import time

import pytest
from gangway_lab import processes
from harness import BIN, needs_namespaces, needs_root, scenario, vms, wait_for
from virt import cluster, linux

pytestmark = pytest.mark.long

HOLDER = "gangway-cache"
THERE = "r02-h01"


@pytest.mark.parametrize(
    "do, target",
    [("partition", "r01"), ("partition", "destination"), ("pause", "source")],
)
@needs_namespaces
def test_a_move_outwaits_a_silence(lab, do, target):
    """The coordinator gives up on a rack after 5 s. The audit checks the cap as the path mends."""
    guest = vms(count=1, memory="16MiB", zero=0, pools={}, compress=1.0)
    fault = {"at": "25%", "do": do, "target": target, "for": "7s"}
    report = lab.run(scenario(guest, hosts=(1, 3), cap="40Mbps", faults=[fault]), "--witness")
    assert report["faults"][0]["struck_at_seconds"] is not None
    assert report["result"] == "drained"
    assert (report["moves"]["aborted"], report["pages"]["resent"]) == (0, 0)


def holders(lab):
    folder = str(lab.layout.host(THERE).run_dir / "page-caches")
    words = ((int(pid), processes.arguments(pid)) for pid in os.listdir("/proc") if pid.isdigit())
    return [pid for pid, each in words if each[:1] == [HOLDER] and each[1].startswith(folder)]


def crossed(lab):
    drains = json.loads(lab.gangway("drains", "list", "--json").stdout)
    return sum(int(link["bytes_in"]) for drain in drains for link in drain["uplinks"])


@needs_root
def test_pulled_pages_outlast_their_daemon_and_end_with_their_drain(lab):
    content = {"zero": 0, "pools": {}, "compress": 1.0, "dirty": "0B/s"}
    lab.up(cluster(linux("scripted", uses="32MiB") | content, hosts=(1, 1), cap="40Mbps"))
    drain = lab.start_drain("r01")
    for restart in (1, 2):
        wait_for(lambda: crossed(lab) > restart * 12e6)
        (holder,) = holders(lab)
        lab.command("strike", "kill", THERE)
        lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert lab.layout.host(THERE).log.read_text().count("the page cache has kept") == 2
    report = lab.audit()
    assert report["pages"]["resent"] < report["pages"]["crossed"] / 50
    wait_for(lambda: not processes.is_alive(holder), 10)
    assert not list((lab.layout.host(THERE).run_dir / "page-caches").iterdir())


@pytest.mark.cores(0)
def test_pages_are_freed_if_their_daemon_never_returns(tmp_path):
    """The test stands in for the daemon, and hands the holder its four descriptors."""
    name = tmp_path / "gang"
    daemon, lifeline = socket.socketpair()
    with socket.socket(socket.AF_UNIX) as listener, lifeline:
        folder = os.open(tmp_path, os.O_PATH)
        listener.bind(f"/proc/self/fd/{folder}/gang")
        listener.listen()
        held = [lifeline.fileno(), listener.fileno(), folder, folder]
        above = [os.dup2(each, 900 + n) for n, each in enumerate(held)]
        places = " ".join(f"{3 + n}<&{each}" for n, each in enumerate(above))
        script = f'exec -a {HOLDER} "$0" "$1" {places}'
        holder = subprocess.Popen(["bash", "-c", script, BIN / "gangwayd", name], pass_fds=above)
        for each in (*above, folder):
            os.close(each)
    died = time.monotonic()
    daemon.close()
    assert holder.wait(180) == 0
    assert time.monotonic() - died >= 60
    assert not name.exists()
