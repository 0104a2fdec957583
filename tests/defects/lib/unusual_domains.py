"""Domains with unusual devices or memory, moved by Gangway and by virsh."""

import os
import re
import subprocess
from common import attempt, json_in
from domains import Fleet
from harness import execute, wait_for
from pathlib import Path
from virt import Hosts, cluster, qemu_processes

A, B, C = "r01-h01", "r02-h01", "r02-h02"


def up(lab, hosts=(1, 1), memory="4GiB", cap="800Mbps", **settings):
    """Hosts with libvirt and no guests. No witness lengthens the pauses."""
    document = cluster(hosts=hosts, cap=cap, user="root")
    del document["vms"]
    document["libvirt"] |= settings
    for rack in document["racks"]:
        rack["host_memory"] = memory
    execute("gangway-lab", "up", lab.write(document), "--dir", lab.layout.root)
    return attach(lab)


def attach(lab):
    fleet = Fleet.__new__(Fleet)
    Hosts.__init__(fleet, lab)
    fleet.lab = lab
    fleet.wait_until_live()
    return fleet


CORES = sorted(os.sched_getaffinity(0))  # libvirt would let a QEMU use every core


def xml(name, mib=128, more="", devices="", machine="pc", os_="", features="", vcpus=1):
    balloon = "" if "<memballoon" in devices else "<memballoon model='none'/>"
    return f"""<domain type='qemu'><name>{name}</name><memory unit='MiB'>{mib}</memory>
        <vcpu cpuset='{",".join(map(str, CORES))}'>{vcpus}</vcpu>
        <os><type arch='x86_64' machine='{machine}'>hvm</type>{os_}</os>
        <features><acpi/><apic/>{features}</features>{more}
        <devices>{balloon}<controller type='usb' model='none'/>{devices}</devices></domain>"""


def virsh_migrate(fleet, name, source, destination, *options, timeout=120):
    """The stream goes through a socket, and so through no uplink. Returns the status and the words."""
    files = fleet.lab.layout.host
    socket = f"stream-{destination}"
    link, target = (files(host).libvirt_run / socket for host in (source, destination))
    link.unlink(missing_ok=True)
    target.unlink(missing_ok=True)
    link.symlink_to(target)
    words = (
        f"migrate --live --persistent --undefinesource --unsafe --migrateuri unix:///run/{socket}"
    )
    command = ["virsh", "-q", "-c", fleet.uris[source], *words.split(), *options]
    try:
        done = subprocess.run(
            [*command, name, fleet.uris[destination]],
            capture_output=True,
            text=True,
            timeout=timeout,
        )
    except subprocess.TimeoutExpired:
        return None, f"not done in {timeout} s"
    return done.returncode, " ".join((done.stdout + done.stderr).split())


def wait_until_listed(lab, name, host):
    def is_listed():
        vm = lab.vms().get(name, {})
        return vm.get("host") == host and vm.get("state") != "shut off"

    wait_for(is_listed, 60)


def gangway_move(lab, name, to, *options, timeout=120):
    """Returns the status, the words, and the report. One that takes too long is cancelled."""
    status, said = attempt(lab, "vm", "move", name, "--to", to, *options, timeout=timeout)
    drain = re.search(r"\bd-[0-9a-f]{10}\b", said)
    if status is None and drain:
        attempt(lab, "drains", "cancel", drain[0], timeout=60)
    return status, said, report_of(lab, drain[0]) if drain else {}


def report_of(lab, drain):
    try:
        return json_in(attempt(lab, "drains", "report", drain, "--json")[1])
    except ValueError:
        return {}


def pid_on(lab, name, host):
    return next(pid for pid, where in qemu_processes(lab, name).items() if where == host)


def mib_of(pid, field="Rss"):
    text = Path(f"/proc/{pid}/smaps_rollup").read_text()
    return int(re.search(rf"^{field}:\s+(\d+)", text, re.M)[1]) // 1024
