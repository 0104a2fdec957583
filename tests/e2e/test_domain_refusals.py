"""The dry run and the doctor name each domain that a drain refuses, and no other."""

import ctypes
import json
import os
import re
import shutil
import subprocess
import tty
from pathlib import Path

import libvirt
import pytest
from domains import Fleet, disk, xml
from gangway_lab import linux
from harness import needs_root, wait_for
from test_domain_disks import IMAGES, SOURCE, image, local, qcow2
from virt import qemu_processes

pytestmark = [needs_root, pytest.mark.long]

OTHERS, CPU_MAP = ["r02-h01", "r02-h02"], "/usr/share/libvirt/cpu_map"
CPU = "<cpu mode='custom' match='exact' check='none'><model fallback='forbid'>{}</model></cpu>"
CHANNEL = "<channel type='pty'><target type='virtio' name='org.example.log'/></channel>"
FIRMWARE = "/usr/share/seabios/bios.bin"


def forget_cpu(lab, hosts, model):
    """As if their libvirt were older than the model."""
    index = shutil.copytree(CPU_MAP, lab.folder / "cpu_map") / "index.xml"
    index.write_text(index.read_text().replace(f"<include filename='x86_{model}.xml'/>", ""))
    for host in hosts:
        enter = lab.layout.host(host).enter
        first, rest = enter.read_text().split("\n", 1)
        enter.write_text(f"{first}\nmount -n --bind {index.parent} {CPU_MAP}\n{rest}")
        lab.command("strike", "power-loss", host)
    lab.command("undo")


def refusals_of_dry_run(fleet):
    plan = json.loads(fleet.drain("r01", "--dry-run", "--json", status=3))
    return {move["guest"]: move["refused"] for move in plan["moves"] if move.get("refused")}


def test_what_a_destination_or_libvirt_would_refuse_is_foretold(lab):
    fleet, shared = Fleet(lab), lab.layout.guests
    forget_cpu(lab, OTHERS, "core2duo")
    for host in OTHERS:
        fleet.wait_for_libvirtd(host)
    fleet.configure(list(fleet.uris), "guests", allow=[str(shared), IMAGES])
    for host in fleet.uris:
        image(local(lab, host) / "other.img", "May" if host == SOURCE else "June")
        for name in ("same.img", "template.img", "data.raw"):
            image(local(lab, host) / name, name)
    taken = disk(image(shared / "taken.img", ""))
    for host in OTHERS:
        fleet.connection(host).defineXML(xml("neighbour", devices=taken))
        fleet.connection(host).defineXML(xml("template", devices=disk(f"{IMAGES}/template.img")))

    def on_base(name, base):
        return qcow2(lab, name, "-b", f"{IMAGES}/{base}", "-F", "raw")

    def with_data(name, path):
        return qcow2(lab, name, "-o", f"data_file={path}")

    cases = {
        "content": (on_base("content", "other.img"), "other content"),
        "base": (on_base("base", "template.img"), "this host's domain template"),
        "taken": (taken, "this host's domain neighbour"),
        "own-data": (with_data("own-data", f"{IMAGES}/data.raw"), "is not shared"),
        "firmware": (disk(FIRMWARE).replace("</disk>", "<readonly/></disk>"), "as a disk"),
        "next-cpu": ("", "core2duo"),
        "job": (disk(image(shared / "job.img", "")), "block job"),
        "plain": (on_base("plain", "same.img") + CHANNEL, ""),
        "shared-data": (with_data("shared-data", f"{shared}/data.raw"), ""),
    }
    for name, (devices, _) in cases.items():
        fleet.start(SOURCE, name, CPU.format("qemu64"), devices)
    stored = fleet.domain(SOURCE, "next-cpu").XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    fleet.connection(SOURCE).defineXML(stored.replace("qemu64", "core2duo"))
    fleet.domain(SOURCE, "job").undefine()
    fleet.domain(SOURCE, "job").blockCopy("vda", disk(shared / "copy.img"))
    fleet.wait_until_listed(dict.fromkeys(cases, SOURCE))
    expected = {name: words for name, (_, words) in cases.items() if words}
    if "GANGWAY_LAB_OVERLAY" in os.environ:  # it covers both CPU_MAP and FIRMWARE
        del expected["next-cpu"]
        expected["firmware"] = ""

    def is_foretold():
        found = refusals_of_dry_run(fleet)
        print(found)
        return found.keys() == expected.keys() and all(expected[x] in found[x] for x in found)

    wait_for(is_foretold)
    report = lab.gangway("doctor", "r01", "--max-pause", "60s", status=3).stdout
    assert all(words in report for words in expected.values()), report

    # QEMU fills a terminal in the same way, once a program has it open and does not read.
    (pid,) = qemu_processes(lab, "plain")
    path = re.search(r"'(/dev/pts/\d+)'", fleet.domain(SOURCE, "plain").XMLDesc())[1]
    with open(os.open(f"/proc/{pid}/root{path}", os.O_RDONLY | os.O_NOCTTY)) as reader:
        tty.setraw(reader)
        with open(master_of(pid, path), "wb", buffering=0) as master:

            def is_stuck():
                while master.write(bytes(256)):
                    pass
                return "does not read" in refusals_of_dry_run(fleet).get("plain", "")

            wait_for(is_stuck)
    assert "plain" not in refusals_of_dry_run(fleet)

    fleet.domain(SOURCE, "job").blockJobAbort("vda")
    del expected["job"]
    drain = json.loads(fleet.drain("r01", "--json", status=3))
    assert {each["guest"] for each in drain["refusals"]} == set(expected)


def test_a_hook_that_cannot_be_run_is_foretold_and_none_is_run(lab):
    fleet, hook = Fleet(lab), lab.folder / "may-move"
    hook.write_text(f"#!/bin/sh\ntouch {lab.folder}/ran\n")
    fleet.configure([SOURCE], "hooks", before_move=[str(hook)])
    fleet.start(SOURCE, "web")
    fleet.wait_until_listed({"web": SOURCE})
    assert "cannot be run" in refusals_of_dry_run(fleet)["web"]
    assert "web" in lab.gangway("doctor", "r01", "--max-pause", "60s", status=3).stdout
    hook.chmod(0o755)
    fleet.drain("r01", "--dry-run")
    assert not (lab.folder / "ran").exists()


def test_other_content_is_foretold_in_a_data_file_and_among_many_base_images(lab):
    fleet, many = Fleet(lab), ""
    fleet.configure(list(fleet.uris), "guests", allow=[str(lab.layout.guests), IMAGES])
    for letter in "abcdefghijkl":
        base = f"base-{letter}-{'x' * 150}.img"
        for host in fleet.uris:
            image(local(lab, host) / base, "June" if host != SOURCE and letter == "l" else "May")
        many += qcow2(lab, letter, "-b", f"{IMAGES}/{base}", "-F", "raw").replace(
            "vda", f"vd{letter}"
        )
    fleet.start(SOURCE, "many", devices=many)

    base, options = lab.layout.guests / "base.qcow2", f"data_file={IMAGES}/data,data_file_raw=on"
    create = "qemu-img", "create", "-f", "qcow2", "-o", options, str(base), "1M"
    linux.tool(lab.layout.host(SOURCE).enter, *create)
    for host in fleet.uris:
        image(local(lab, host) / "data", "May" if host == SOURCE else "June", 1 << 20)
    fleet.start(SOURCE, "data", devices=qcow2(lab, "data", "-b", str(base), "-F", "qcow2"))
    fleet.wait_until_listed({"many": SOURCE, "data": SOURCE})
    refusals = refusals_of_dry_run(fleet)
    assert "another base image" in refusals["many"] and "other content" in refusals["data"]


@pytest.mark.parametrize("when", ["starting", "loading"])
def test_a_qemu_that_refuses_a_domain_is_asked_once_and_the_dry_run_then_knows(lab, when):
    fleet, program = Fleet(lab), "/var/lib/qemu"
    fault = "-device pvpanic,no-such-property=1" if when == "starting" else "-machine hpet=off"
    for host in fleet.uris:
        wrapper = lab.layout.host(host).libvirt / "lib/qemu"
        wrapper.write_text(
            f'#!/bin/sh\ncase "$*" in *-incoming*) set -- "$@" {fault};; esac\n'
            'exec /usr/bin/qemu-system-x86_64 "$@"\n'
        )
        wrapper.chmod(0o755)
    fleet.configure(OTHERS, "guests", allow=[program])
    fleet.start(SOURCE, "web", devices=f"<emulator>{program}</emulator>")
    fleet.wait_until_listed({"web": SOURCE})
    cause = "no-such-property" if when == "starting" else "hpet"
    (refusal,) = json.loads(fleet.drain("r01", "--json", status=3))["refusals"]
    assert cause in refusal["reason"]
    for host in OTHERS:
        log = lab.layout.host(host).libvirt / "log/libvirt/qemu/web.log"
        assert log.read_text().count("starting up") == 1
    assert cause in refusals_of_dry_run(fleet)["web"]
    assert fleet.copy(SOURCE, "web").state == "running"


def test_a_device_that_the_destinations_qemu_lacks_is_foretold(lab):
    fleet, program = Fleet(lab, hosts=(1, 1)), "/var/lib/qemu"
    for host in fleet.uris:
        wrapper = lab.layout.host(host).libvirt / "lib/qemu"
        hide = "" if host == SOURCE else '| sed -u \'s/"virtio-rng-pci"/"other"/\''
        wrapper.write_text(
            f'#!/bin/sh\ncase "$*" in *stdio*) qemu-system-x86_64 "$@" {hide}; exit;; esac\n'
            'exec /usr/bin/qemu-system-x86_64 "$@"\n'
        )
        wrapper.chmod(0o755)
    fleet.configure(OTHERS[:1], "guests", allow=[program])
    emulator = f"<emulator>{program}</emulator>"
    random = "<rng model='virtio'><backend model='random'>/dev/urandom</backend></rng>"
    fleet.start(SOURCE, "web", devices=emulator + random)
    aliases = "<controller type='scsi'/><controller type='sata'/>"  # "lsi" and "ahci"
    fleet.start(SOURCE, "plain", devices=emulator + aliases + "<video><model type='vga'/></video>")
    fleet.wait_until_listed({"web": SOURCE, "plain": SOURCE})
    (refusal,) = refusals_of_dry_run(fleet).items()
    assert refusal[0] == "web" and "without the device virtio-rng-pci" in refusal[1]


def test_a_pin_to_a_core_that_the_destination_lacks_is_foretold(lab):
    fleet, core = Fleet(lab, hosts=(1, 1)), min(os.sched_getaffinity(0))
    (online := lab.folder / "online").write_text(f"{core + 1}\n")
    fleet.start(SOURCE, "web", f"<cputune><vcpupin vcpu='0' cpuset='{core}'/></cputune>")
    fleet.wait_until_listed({"web": SOURCE})
    fleet.drain("r01", "--dry-run")
    enter = ["nsenter", "--mount", "--target", str(lab.hosts()[OTHERS[0]]["pid"])]
    subprocess.run(
        [*enter, "mount", "--bind", online, "/sys/devices/system/cpu/online"], check=True
    )
    assert f"it is pinned to {core}" in refusals_of_dry_run(fleet)["web"]


def master_of(pid, terminal):
    """A copy of QEMU's own descriptor, which does not block."""
    index = f"tty-index:\t{os.path.basename(terminal)}\n"
    (number,) = (x.name for x in Path(f"/proc/{pid}/fdinfo").iterdir() if index in x.read_text())
    pidfd_getfd = 438
    with open(os.pidfd_open(pid), "rb", buffering=0) as process:
        return ctypes.CDLL(None).syscall(pidfd_getfd, process.fileno(), int(number), 0)
