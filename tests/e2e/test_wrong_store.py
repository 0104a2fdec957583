"""A store that is empty or older, and a run_dir that has gone: nothing is taken for dead."""

import base64
import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from gangway_lab import processes
from harness import etcdctl, execute, scenario, vms, wait_for
from https import Api
from peer import message_types

CONTROL = ["control-1", "control-2", "control-3"]
DESTINATIONS = ["r02-h01", "r02-h02"]


def status(lab):
    return json.loads(lab.gangway("status", "--json").stdout)


def disputing(lab):
    return [dispute["host"] for dispute in status(lab)["disputes"]]


def logs(lab):
    return [sorted(Path(lab.hosts()[h]["data_dir"], "vault").glob("*.log")) for h in DESTINATIONS]


def starts(lab):
    return [line["event"] for name in ("web-0001", "web-0002") for line in lab.log(name)]


def await_marks(lab):
    """Returns once every host has saved a mark that is later than this call. That takes two saves,
    since the first may be of a mark that the host had already."""
    disks = [Path(host["data_dir"]) for host in lab.hosts().values() if host["rack"]]
    marks = {disk: set() for disk in disks}

    def note():
        for disk in disks:
            with contextlib.suppress(FileNotFoundError):
                marks[disk].add((disk / "store-mark").read_bytes())

    note()
    before = {disk: len(marks[disk]) for disk in disks}
    wait_for(lambda: note() or all(len(marks[disk]) >= before[disk] + 2 for disk in disks))
    subprocess.run(["sync", *disks], check=True)  # a daemon syncs the folder after the renaming


def await_check_ins(lab):
    """An accepted dispute is no longer listed. But it keeps its rack from being safe until its host
    has checked in, which may be after that host is live."""

    def stands():
        reply = json.loads(etcdctl(lab, "get", "--prefix", "/gangway/disputes/", "-w", "json"))
        values = (base64.b64decode(each.get("value", "")) for each in reply.get("kvs", []))
        return any(message_types()["DisputeRecord"].FromString(x).HasField("mark") for x in values)

    wait_for(lambda: not stands())


def exchange_store(lab, save_as, put_back=None, also_off=(), meanwhile=lambda: None):
    """With no `put_back`, the control hosts come up on empty disks."""
    for target in [*also_off, *CONTROL]:
        lab.command("strike", "power-loss", target)
    for name in CONTROL:
        store = Path(lab.hosts()[name]["data_dir"], "store")
        shutil.copytree(store, lab.folder / save_as / name)
        shutil.rmtree(store)
        if put_back:
            shutil.copytree(lab.folder / put_back / name, store)
    meanwhile()
    lab.command("undo")


@pytest.mark.long
def test_an_empty_store_costs_no_image_and_hosts_return_to_the_real_one(lab):
    lab.up(scenario(vms(count=2, memory="2MiB"), hosts=(1, 2)))
    lab.drain("r01")
    await_marks(lab)
    before = logs(lab)

    exchange_store(lab, save_as="real", also_off=["r02"])
    wait_for(lambda: len(disputing(lab)) == 3)
    assert "WRONG STORE" in lab.gangway("status").stdout
    wait_for(lambda: "WRONG STORE" in Path(lab.hosts()["r02-h01"]["log"]).read_text())
    assert logs(lab) == before

    exchange_store(lab, save_as="empty", put_back="real")
    wait_for(lambda: starts(lab).count("resume") == 4)
    assert not disputing(lab)


def test_an_older_store_is_obeyed_only_once_it_is_accepted(lab):
    lab.up(scenario(vms(count=2, memory="2MiB"), hosts=(1, 2)))
    exchange_store(lab, save_as="backup", put_back="backup")
    lab.drain("r01")
    await_marks(lab)
    before = logs(lab), starts(lab)

    exchange_store(lab, save_as="real", put_back="backup")
    wait_for(lambda: len(disputing(lab)) == 3)
    assert "older than" in lab.gangway("status").stdout
    assert (logs(lab), starts(lab)) == before

    lab.gangway("store", "accept", "0123456789abcdef", status=1)
    lab.gangway("store", "accept", status(lab)["store_id"])
    wait_for(lambda: sum(len(host["unmanaged_guests"]) for host in status(lab)["hosts"]) >= 2)
    wait_for(lambda: all(host["live"] for host in status(lab)["hosts"]))
    assert not disputing(lab)
    assert (logs(lab), starts(lab)) == before


@pytest.mark.long
def test_no_revision_of_an_accepted_store_hides_an_unmanaged_guest(lab):
    file = lab.write(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2)))
    execute("gangway-lab", "up", file, "--dir", lab.layout.root, "--witness", "--loopback")
    exchange_store(lab, save_as="backup", put_back="backup")
    lab.drain("r01")
    await_marks(lab)
    owner = lab.vms()["web-0001"]["host"]
    exchange_store(lab, save_as="real", put_back="backup")
    wait_for(lambda: len(disputing(lab)) == 3)
    port = json.loads(lab.layout.description.read_text())["ports"]["store"]
    etcd = Api(lab, "control-1", f"{lab.hosts()['control-1']['address']}:{port}")

    def read(table, revision=0):
        """The owner's record, and the store's latest revision."""
        key = base64.b64encode(f"/gangway/{table}/{owner}".encode()).decode()
        reply = wait_for(lambda: answer_to({"key": key, "revision": revision}))
        value = reply.get("kvs", [{}])[0].get("value", "")
        return base64.b64decode(value), int(reply["header"]["revision"])

    def is_named(revision=0):
        return message_types()["HostRecord"].FromString(read("hosts", revision)[0]).unmanaged_guests

    def answer_to(question):
        """A member with an old disk is down at first, and then a learner. The lead may change."""
        with contextlib.suppress(OSError), contextlib.closing(etcd.connection):
            reply = etcd.send("POST /v3/kv/range", question)
            return reply.status == 200 and json.loads(reply.body)

    _, first = read("disputes")
    lab.gangway("store", "accept", status(lab)["store_id"])
    wait_for(lambda: is_named() and not read("disputes")[0])
    log = Path(lab.hosts()[owner]["log"])
    lab.command("strike", "kill", owner)
    lab.command("undo")
    wait_for(lambda: log.read_text().count("ready, with") == 2 and is_named())
    revisions = range(first, read("hosts")[1] + 1)
    hidden = [each for each in revisions if not is_named(each) and not read("disputes", each)[0]]
    assert not hidden


@pytest.mark.long
def test_a_host_that_has_lost_its_disk_ends_no_guest_for_a_store_that_others_dispute(lab):
    lab.up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2)))
    exchange_store(lab, save_as="backup", put_back="backup")
    lab.drain("r01")
    await_marks(lab)
    owner = lab.vms()["web-0001"]["host"]
    mappings = Path(f"/proc/{lab.log('web-0001')[-1]['pid']}/maps")

    exchange_store(lab, save_as="real", put_back="backup")
    wait_for(lambda: len(disputing(lab)) == 3)
    lab.command("strike", "kill", owner)
    for name in ("store-mark", "epochs"):
        Path(lab.hosts()[owner]["data_dir"], name).unlink(missing_ok=True)
    log = Path(lab.hosts()[owner]["log"])
    lab.command("undo")
    wait_for(lambda: "disputed by other hosts" in log.read_text() or not mappings.exists())
    assert mappings.read_text()


@pytest.mark.long
def test_a_backup_restarts_no_guest_on_a_host_with_an_old_mark_before_others_could_dispute_it(lab):
    lab.up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2)))
    await_marks(lab)
    disk = Path(lab.hosts()["r01-h01"]["data_dir"])
    old_mark = (disk / "store-mark").read_bytes()
    exchange_store(lab, save_as="backup", put_back="backup")
    lab.drain("r01")
    await_marks(lab)
    before, store_returns = lab.log("web-0001"), []

    def as_if_it_had_been_off_since_the_backup():
        (disk / "store-mark").write_bytes(old_mark)
        (disk / "epochs").unlink(missing_ok=True)
        store_returns.append(time.monotonic())

    late = [lab.hosts()[host]["pid"] for host in DESTINATIONS]
    for pid in late:
        processes.freeze([pid])
    try:
        exchange_store(lab, "real", "backup", ["r01-h01"], as_if_it_had_been_off_since_the_backup)
        while True:
            log = lab.log("web-0001")
            if time.monotonic() > store_returns[0] + 8:  # the others have that long
                break
            assert [line["event"] for line in log[len(before) :]] == []
            time.sleep(0.1)
    finally:
        for pid in late:
            os.kill(pid, signal.SIGCONT)


@pytest.mark.long
def test_a_backup_calls_no_rack_safe_before_the_hosts_could_dispute_it(lab):
    lab.up(scenario(vms(count=1, memory="2MiB"), hosts=(2, 2)))
    lab.drain("r01")
    exchange_store(lab, save_as="backup", put_back="backup")
    lab.gangway("uncordon", "r01")
    lab.drain("r02")
    exchange_store(lab, save_as="real", put_back="backup")
    assert "does not trust the store" in lab.gangway("drains", "watch", status=3).stdout


@pytest.mark.long
def test_a_guest_whose_directory_has_gone_is_started_again_only_once_its_process_has_ended(lab):
    lab.up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2)))
    lab.command("strike", "kill", "r01-h01")
    shutil.rmtree(lab.hosts()["r01-h01"]["run_dir"])
    lab.command("undo")
    wait_for(
        lambda: len(lab.log("web-0001")) > 1
        or "UNMANAGED on r01-h01: web-0001" in lab.gangway("status").stdout
    )
    [boot] = lab.log("web-0001")

    os.kill(boot["pid"], signal.SIGKILL)
    wait_for(lambda: len(lab.log("web-0001")) == 2)
    wait_for(lambda: "UNMANAGED" not in lab.gangway("status").stdout)


def test_a_drained_rack_is_called_safe_only_while_it_is(lab):
    lab.up(scenario(vms(count=2, memory="2MiB"), hosts=(2, 2)))
    lab.drain("r01")

    def expect_not_safe(reason):
        for verb in ("watch", "report"):
            assert f"NOT safe to switch off: r01, because {reason}" in (
                lab.gangway("drains", verb, status=3).stdout
            )
        [drain] = json.loads(lab.gangway("drains", "list", "--json").stdout)
        assert not drain["safe_to_switch_off"]

    assert "Safe to switch off" in lab.gangway("drains", "watch").stdout
    lab.gangway("uncordon", "r01")
    expect_not_safe("r01-h01 has been uncordoned")
    lab.gangway("vm", "delete", "web-0001", "web-0002")
    lab.gangway("vm", "create", lab.layout.definitions)
    lab.gangway("cordon", "r01")
    expect_not_safe("2 guests are there")
