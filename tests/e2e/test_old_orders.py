"""What a backup of the store or an earlier release has recorded is not taken for the present."""

import json
import os
import shutil
import signal
import subprocess
from base64 import b64decode
from pathlib import Path

import pytest
from domains import Fleet
from gangway_lab import linux
from harness import BIN, etcdctl, needs_root, scenario, vms, wait_for
from peer import message_types
from test_wrong_store import (
    CONTROL,
    await_check_ins,
    await_marks,
    disputing,
    exchange_store,
    status,
)

pytestmark = [needs_root, pytest.mark.long]

A, B, B2 = "r01-h01", "r02-h01", "r02-h02"


def read(lab, key, kind):
    value = json.loads(etcdctl(lab, "get", f"/gangway/{key}", "-w", "json"))["kvs"][0]["value"]
    record = message_types()[kind].FromString(b64decode(value))
    record.DiscardUnknownFields()  # its checksum
    return record


def write(lab, name, record):
    etcdctl(lab, "put", f"/gangway/guests/{name}", value=record.SerializeToString())


def restore_backup(lab):
    """Unlike exchange_store(), it undoes no other fault."""
    for name in CONTROL:
        lab.command("strike", "power-loss", name)
    for name in CONTROL:
        store = Path(lab.hosts()[name]["data_dir"], "store")
        shutil.rmtree(store)
        shutil.copytree(lab.folder / "backup" / name, store)
    lab.command("undo", "power-loss")


def order_start(lab, name, host):
    """Writes what the coordinator writes when it restarts a lost domain on that host."""
    record = read(lab, f"guests/{name}", "GuestRecord")
    record.restart.home, record.restart.home_boot_id = record.owner, record.boot_id
    record.owner, record.boot_id = host, read(lab, f"hosts/{host}", "HostRecord").boot_id
    record.state, record.instance, record.epoch = record.BOOTING, 7, record.epoch + 1
    write(lab, name, record)


def test_a_backups_order_to_start_a_domain_is_not_followed(lab):
    fleet = Fleet(lab)
    fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    exchange_store(lab, save_as="backup", put_back="backup")
    lab.gangway("cordon", B2)
    await_marks(lab)
    lab.command("strike", "pause", A)
    restore_backup(lab)
    wait_for(lambda: set(disputing(lab)) == {B, B2})
    order_start(lab, "db", B)  # as if it had run there, and had moved on to A
    lab.gangway("store", "accept", status(lab)["store_id"])

    wait_for(lambda: lab.vms()["db"]["state"] != "booting")
    assert list(fleet.copies("db")) == [A]
    lab.command("undo")
    wait_for(lambda: disputing(lab) == [A])
    lab.gangway("store", "accept", status(lab)["store_id"])
    fleet.wait_until_listed({"db": A})
    assert [(host, copy.state) for host, copy in fleet.copies("db").items()] == [(A, "running")]


def test_no_rack_is_safe_while_an_accepted_backup_lacks_a_host(lab):
    lab.up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2, 3)))
    late = "r03-h03"
    lab.command("strike", "kill", late)
    lab.gangway("host", "forget", late)
    exchange_store(lab, save_as="backup", put_back="backup")
    wait_for(lambda: late in lab.gangway("host", "list").stdout)
    await_marks(lab)
    lab.command("strike", "pause", late)
    restore_backup(lab)
    wait_for(lambda: len(disputing(lab)) == 5)
    store = status(lab)["store_id"]
    lab.gangway("store", "accept", store)
    wait_for(lambda: sum(host["live"] for host in status(lab)["hosts"]) == 5)
    await_check_ins(lab)
    assert "had other hosts" in lab.gangway("drain", "r03", status=3).stdout

    lab.gangway("store", "accept", store, "--no-hosts-missing")
    lab.gangway("drain", "r03")

    # A later acceptance waits again, and that ends by itself.
    lab.command("undo")
    wait_for(lambda: disputing(lab) == [late])
    lab.gangway("store", "accept", store)
    wait_for(lambda: "are known again" in lab.gangway("events").stdout)


def test_a_host_that_leaves_gives_back_a_domain_that_it_was_to_start(lab):
    fleet = Fleet(lab)
    fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    for host in (A, B):
        lab.command("strike", "kill", host)
    order_start(lab, "db", B)
    files = lab.layout.host(B)
    inside = ["nsenter", f"--net=/run/netns/{lab.hosts()[B]['netns']}", files.enter]
    linux.tool(*map(str, [*inside, BIN / "gangwayd", "--config", files.config, "leave"]))
    assert {name: vm["host"] for name, vm in lab.vms().items()} == {"db": A}


def test_a_host_leaves_although_its_domain_has_been_given_back_already(lab):
    """So it is when a slow call is sent twice. The command is stopped after it has read what it is
    to do, while it gives up an earlier domain."""
    fleet = Fleet(lab)
    earlier = fleet.start(B, "app").UUIDString()
    fleet.start(A, "db")
    fleet.wait_until_listed({"app": B, "db": A})
    for host in (A, B):
        lab.command("strike", "kill", host)
    at_home = read(lab, "guests/db", "GuestRecord")
    order_start(lab, "db", B)
    wait_for(lambda: lab.vms()["db"]["host"] == B)

    files, trace = lab.layout.host(B), lab.folder / "trace"
    command = ["nsenter", f"--net=/run/netns/{lab.hosts()[B]['netns']}", files.enter]
    command += ["strace", "-f", "-o", trace, "-P", files.run_dir / "permitted-domains" / earlier]
    command += ["-e", "inject=?unlink,unlinkat:signal=STOP:when=1"]
    leaving = subprocess.Popen([*command, BIN / "gangwayd", "--config", files.config, "leave"])
    wait_for(lambda: trace.exists() and "stopped by SIGSTOP" in trace.read_text())
    try:
        at_home.instance, at_home.epoch = 7, at_home.epoch + 2  # the instance stays
        write(lab, "db", at_home)
        wait_for(lambda: lab.vms()["db"]["host"] == A)
    finally:
        stop = next(line for line in trace.read_text().splitlines() if "stopped by" in line)
        os.kill(int(stop.split()[0]), signal.SIGCONT)
    assert leaving.wait(120) == 0
    assert {name: vm["host"] for name, vm in lab.vms().items()} == {"db": A}


def test_a_domain_that_was_stopped_under_an_earlier_release_stays_stopped(lab):
    fleet = Fleet(lab)
    stopped = fleet.start(A, "stopped")
    fleet.start(A, "lost").destroy()
    fleet.domain(A, "lost").create()
    fleet.wait_until_listed({"stopped": A, "lost": A})
    lab.command("strike", "kill", A)
    stopped.destroy()
    notes = lab.layout.host(A).libvirt / "etc/gangway"
    (notes / f"{stopped.UUIDString()}.stopped").unlink()  # that release's hook wrote none
    for name in ("stopped", "lost"):
        record = read(lab, f"guests/{name}", "GuestRecord")
        record.definition.libvirt.lists_boot_needs = False
        write(lab, name, record)
    os.sync()
    fleet.cut_power(A)
    lab.command("undo")
    wait_for(lambda: fleet.copies("lost")[A].state == "running")
    wait_for(lambda: "stopped" not in lab.vms() or fleet.copies("stopped")[A].state == "running")
    assert fleet.copies("stopped")[A].state != "running"
