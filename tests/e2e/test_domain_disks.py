"""A domain has the same disks after its move as before, or it stays where it is."""

import contextlib
import json
import os
import subprocess
import sys
from pathlib import Path

import libvirt
import pytest
import slow_disk
from domains import Fleet, disk, xml
from gangway_lab import linux, processes
from harness import needs_root, wait_for
from last_rounds import Guest, in_last_rounds, patient_fleet
from virt import qemu_processes

pytestmark = [needs_root, pytest.mark.long]

SOURCE, IMAGES = "r01-h01", "/var/lib/libvirt/images"
VOLUME = """<disk type='volume'><driver name='qemu' type='raw'/><source pool='{}' volume='db.img'/>
    <target dev='vda' bus='virtio'/></disk>"""


def image(path, content, size=1 << 20):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content.encode().ljust(size, b"\0"))
    return path


def base_image(path, content):
    """Its content is where the sample of a plan does not look, so only a move can see it."""
    return image(path, "\0" * (81 << 16) + content, 8 << 20)


def local(lab, host):
    """Where that host's own IMAGES is."""
    return lab.layout.host(host).libvirt / "lib/libvirt/images"


def qcow2(lab, name, *options):
    path = lab.layout.guests / f"{name}.qcow2"
    command = ["qemu-img", "create", "-f", "qcow2", *options, str(path), "1M"]
    linux.tool(lab.layout.host(SOURCE).enter, *command)
    return disk(path).replace("raw", "qcow2")


def two_disks(folder, name):
    first, second = (disk(image(folder / f"{name}.{i}", "")) for i in (1, 2))
    return first + second.replace("vda", "vdb")


def fleet_with_local_images(lab, hosts=(1, 2)):
    fleet = Fleet(lab, hosts)
    allow = [str(lab.layout.guests), IMAGES, "devices/disk[network]", "source/host", "/var/lib/nbd"]
    allow.append(f"{IMAGES}.own")
    fleet.configure(list(fleet.uris), "guests", allow=allow)
    return fleet


def start_all(fleet, disks):
    for name, devices in disks.items():
        fleet.start(SOURCE, name, devices=devices)
    fleet.wait_until_listed(dict.fromkeys(disks, SOURCE))


def test_a_path_that_leads_to_another_disk_is_refused(lab):
    fleet, shared = fleet_with_local_images(lab), lab.layout.guests
    for host in fleet.uris:
        rack = image(shared / host[:3] / "linked.img", host[:3]).parent
        image(local(lab, host) / "base.img", "base", 1 << 20 if host == SOURCE else 2 << 20)
        (local(lab, host) / "link").symlink_to(rack)
        for pool, folder in ("own", shared / f"pool-{host[:3]}"), ("alike", shared / "pool"):
            image(folder / "db.img", pool)
            fleet.connection(host).storagePoolCreateXML(
                f"<pool type='dir'><name>{pool}</name><target><path>{folder}</path></target></pool>"
            )
        image(local(lab, host) / "copied.img", "the same everywhere")
        image(local(lab, host).with_suffix(".own") / "later.img", "")
    socket = local(lab, SOURCE).parents[1] / "nbd"
    served = image(shared / "served.img", "")
    command = ["qemu-nbd", "-t", "-f", "raw", "-k", "/var/lib/nbd", served]
    with subprocess.Popen([lab.layout.host(SOURCE).enter, *command]) as server:
        try:
            wait_for(socket.exists)
            disks = {
                "linked": disk(f"{IMAGES}/link/linked.img"),
                "other-base": qcow2(lab, "other-base", "-b", f"{IMAGES}/base.img", "-F", "raw"),
                "other-pool": VOLUME.format("own"),
                "replaced": disk(image(shared / "replaced.img", "live")),
                "exchanged": two_disks(shared, "exchanged"),
                "two-disks": two_disks(shared, "two-disks"),
                "served": """<disk type='network'><driver name='qemu' type='raw'/><target dev='vda'/>
                    <source protocol='nbd'><host transport='unix' socket='/var/lib/nbd'/></source></disk>""",
                "next-boot": "",
                "copied": qcow2(lab, "copied", "-b", f"{IMAGES}/copied.img", "-F", "raw"),
                "same-pool": VOLUME.format("alike"),
                "data-file": qcow2(lab, "data-file", "-o", f"data_file={shared}/data.raw"),
            }
            start_all(fleet, disks)
            image(shared / "new.img", "restored").rename(shared / "replaced.img")
            for old, new in (1, 0), (2, 1), (0, 2):
                (shared / f"exchanged.{old}").rename(shared / f"exchanged.{new}")
            later = disk(f"{IMAGES}.own/later.img")  # from there, no disk moves
            config = libvirt.VIR_DOMAIN_AFFECT_CONFIG
            fleet.domain(SOURCE, "next-boot").attachDeviceFlags(later, config)
            drain = json.loads(fleet.drain("r01", "--json", status=3))
        finally:
            server.terminate()
    reasons = {each["guest"]: each["reason"] for each in drain["refusals"]}
    expected = {
        "linked": f"{IMAGES}/link",
        "other-base": "has another file",
        "other-pool": "has other storage",
        "replaced": "replaced or deleted",
        "exchanged": "another of its disks",
        "served": "served by its own host",
        "next-boot": "is not shared",
    }
    assert reasons.keys() == expected.keys(), reasons
    assert all(words in reasons[name] for name, words in expected.items()), reasons
    assert {name for name, host in fleet.running().items() if host == SOURCE} == set(expected)


def test_what_only_the_open_files_show_aborts_the_move(lab):
    fleet = fleet_with_local_images(lab)
    for host in fleet.uris:
        base_image(local(lab, host) / "base.img", "May")
        image(local(lab, host) / "late.img", host)
        image(lab.layout.guests / host / "data.raw", host)
        (local(lab, host) / "data").symlink_to(lab.layout.guests / SOURCE)
    gate = f"cd {lab.folder}; touch at-gate-$GANGWAY_GUEST; until [ -e open ]; do sleep 0.05; done"
    # The drain has found the copies true by then.
    june = base_image(lab.folder / "june.img", "June")
    spoil = "; ".join(f"cp {june} {local(lab, h)}/base.img" for h in fleet.uris if h != SOURCE)
    hook = ["sh", "-c", f'if [ "$GANGWAY_GUEST" = other-base ]; then {spoil}; else {gate}; fi']
    fleet.configure([SOURCE], "hooks", before_move=hook, timeout="45s")
    disks = {
        "other-base": qcow2(lab, "other-base", "-b", f"{IMAGES}/base.img", "-F", "raw"),
        "data-file": qcow2(lab, "data-file", "-o", f"data_file={IMAGES}/data/data.raw"),
        "late": "",
    }
    start_all(fleet, disks)
    lab.start_drain("r01")
    wait_for(lambda: len(list(lab.folder.glob("at-gate-*"))) == 2)
    for host in fleet.uris:
        (local(lab, host) / "link").symlink_to(lab.layout.guests / host)
        (local(lab, host) / "link").replace(local(lab, host) / "data")
    fleet.domain(SOURCE, "late").attachDevice(disk(f"{IMAGES}/late.img"))
    (lab.folder / "open").touch()

    def aborted(name, words=""):
        lines = fleet.log(SOURCE).splitlines()
        return any(
            "aborted" in line and f"guest={name} " in line and words in line for line in lines
        )

    def is_decided():
        assert set(fleet.running().values()) <= {SOURCE}
        return (
            aborted("other-base", "has other content")
            and aborted("data-file", "another disk for the data file of vda")
            and aborted("late")
        )

    wait_for(is_decided)


def test_an_image_that_is_replaced_in_the_last_rounds_stays_the_guests(lab):
    fleet = patient_fleet(lab)
    guest, path = Guest(fleet, "db"), lab.layout.guests / "db.img"
    own = path.stat()
    with in_last_rounds(lab, guest) as (drain, _):
        image(lab.layout.guests / "new.img", "restored").rename(path)
    assert drain.wait(300) == 3
    assert "replaced or deleted" in guest.aborts()
    (pid,) = (pid for pid, host in qemu_processes(lab, "db").items() if host == SOURCE)
    files = [each.stat() for each in Path(f"/proc/{pid}/fd").iterdir() if each.is_file()]
    assert any(os.path.samestat(own, each) for each in files)
    assert guest.domain.state()[0] == libvirt.VIR_DOMAIN_RUNNING


def test_a_copy_that_is_overwritten_and_keeps_its_time_is_read_again(lab):
    fleet = fleet_with_local_images(lab)

    def write_base(hosts, content):
        for host in hosts:
            os.utime(base_image(local(lab, host) / "base.img", content), (1e9, 1e9))

    write_base(fleet.uris, "May")
    base = ("-b", f"{IMAGES}/base.img", "-F", "raw")
    start_all(fleet, {"first": qcow2(lab, "first", *base)})
    fleet.drain("r01")
    write_base([SOURCE], "June")
    fleet.start(SOURCE, "second", devices=qcow2(lab, "second", *base))
    wait_for(lambda: "second" in fleet.running())
    drain = lab.start_drain("r01")
    wait_for(lambda: "has other content" in fleet.log(SOURCE) or drain.poll() is not None, 120)
    assert fleet.running()["second"] == SOURCE


# Mounts a file system that never answers, until its input is closed.
HANG = """
import ctypes, os, sys
options = f"fd={os.open('/dev/fuse', os.O_RDWR)},rootmode=40000,user_id=0,group_id=0".encode()
assert ctypes.CDLL(None).mount(b"hung", sys.argv[1].encode(), b"fuse", 0, options) == 0
print(flush=True)
sys.stdin.read()
"""


def daemon_of(lab, host):
    def find():
        for pid in processes.descendants(int(lab.layout.reaper_pid.read_text())):
            words = processes.arguments(pid)
            if str(lab.layout.host(host).config) in words and words[0].endswith("gangwayd"):
                return pid

    return wait_for(find)


@pytest.mark.skipif(not slow_disk.available(), reason="needs FUSE")
def test_storage_that_hangs_keeps_only_its_own_domains(lab):
    fleet = fleet_with_local_images(lab)
    cd = f"""<disk type='file' device='cdrom'><source file='{IMAGES}/isos/tools.iso'/>
        <target dev='hdc'/><readonly/></disk>"""
    for host in fleet.uris:
        image(local(lab, host) / "isos/tools.iso", "tools")
    for host in set(fleet.uris) - {
        SOURCE
    }:  # a destination compares each disk with its own domains'
        fleet.connection(host).defineXML(xml(f"on-{host}", devices=cd))
    start_all(fleet, {"app": disk(image(lab.layout.guests / "app.img", "")), "old": cd})
    with contextlib.ExitStack() as stack:
        for host in set(fleet.uris) - {SOURCE}:
            enter = ["nsenter", "--mount", "--target", str(daemon_of(lab, host))]
            command = [*enter, sys.executable, "-c", HANG, f"{IMAGES}/isos"]
            server = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            assert stack.enter_context(server).stdout.readline()
        (refusal,) = json.loads(fleet.drain("r01", "--json", status=3))["refusals"]
    assert refusal["guest"] == "old" and f"storage at {IMAGES}/isos" in refusal["reason"]
    assert fleet.running()["app"] != SOURCE
