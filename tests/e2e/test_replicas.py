"""Replicas of images, when their hosts are drained or renamed."""

import json
import tomllib

from gangway_lab import tables
from harness import execute, needs_root, scenario, vms, wait_for

pytestmark = needs_root

CLONES = {"zero": 0, "pools": {"os": 1.0}, "dirty": "0kB/s"}


def ask(lab, *words):
    return json.loads(lab.gangway(*words, "--json").stdout)


def drain_and_count(lab, host):
    """The pages that crossed for its guests, and for its replicas."""
    lab.drain(host)
    (drain,) = (each for each in ask(lab, "drains", "list") if each["places"] == [host])
    return int(drain["pages"]["crossed"]), int(drain["pages_off_rack"])


def distinct_pages(lab, *guests):
    pages = set()
    for guest in guests:
        lab.gangway("vm", "export-image", guest, lab.folder / guest)
        image = (lab.folder / guest).read_bytes()
        pages |= {image[at : at + 4096] for at in range(0, len(image), 4096)}
    return len(pages - {bytes(4096)})


def test_a_move_and_an_off_rack_replica_share_their_pages(lab):
    lab.up(scenario(vms(count=2, **CLONES), hosts=(2, 2), host_memory="12MiB", cap="400Mbps"))
    lab.drain("r01")
    lab.gangway("uncordon", "r01")
    moved, copied = drain_and_count(lab, "r02-h01")
    assert ask(lab, "status")["images"]["off_rack"] == 1
    assert moved + copied == distinct_pages(lab, "web-0001", "web-0002")
    for guest in lab.vms():
        pause, resume = lab.log(guest)[-2:]
        assert pause["sha256"] == resume["sha256"]


def test_off_rack_replicas_of_two_logs_share_their_pages(lab):
    lab.up(scenario(vms(count=3, **CLONES), hosts=(3, 2), cap="400Mbps"))
    for host in ("r01-h01", "r01-h02", "r01-h03"):
        lab.drain(host, "--to", "r02")
    lab.gangway("uncordon", "r01-h01", "r01-h02")
    hosts = [vm["host"] for vm in lab.vms().values()]
    moved, copied = drain_and_count(lab, min(("r02-h01", "r02-h02"), key=hosts.count))
    assert moved + copied <= distinct_pages(lab, *lab.vms())


def test_a_host_is_renamed_only_once_it_holds_no_replica(lab):
    lab.up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2)))
    lab.drain("r01")
    guest, new, certificates = "web-0001", "r02-n01", lab.layout.certificates
    old = lab.vms()[guest]["host"]
    files = lab.layout.host(old)
    original = files.config.read_text()
    execute("gangway", "certs", "issue", certificates, "--role", "host", "--rack", "r02", new)
    renamed = tomllib.loads(original) | {"name": new}
    renamed["tls"] |= {
        "certificate": certificates / f"{new}.pem",
        "key": certificates / f"{new}.key",
    }

    lab.command("strike", "kill", old)
    files.config.write_text(tables.dumps(renamed))
    for _ in range(2):
        said = execute("gangwayd", "--config", files.config, status=2).stderr
        assert f"holds replicas as {old}" in said
    files.config.write_text(original)
    lab.command("undo", "kill")
    wait_for(lambda: all(host["live"] for host in ask(lab, "host", "list")))
    assert distinct_pages(lab, guest) > 0

    lab.gangway("image", "prune", guest)
    wait_for(lambda: not list(files.data_dir.glob("vault/*.log")))
    lab.command("strike", "kill", old)
    files.config.write_text(tables.dumps(renamed))
    lab.command("undo", "kill")
    wait_for(lambda: any(host["unmanaged_guests"] for host in ask(lab, "host", "list")))

    # It gets its name back at a reboot. The guest must not wait for a host of the other name.
    files.config.write_text(original)
    epoch = lab.vms()[guest]["epoch"]
    lab.command("strike", "power-loss", old)
    lab.command("undo", "power-loss")
    wait_for(lambda: (vm := lab.vms()[guest])["epoch"] != epoch and vm["state"] == "running")
