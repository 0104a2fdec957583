"""A domain has 64 MiB of shared memory (memfd, as vhost-user needs), a virtio-mem device of 768 MiB
with nothing plugged, and a <hard_limit> of 512 MiB. `virsh migrate` moves it there and back, in
about 100 MiB. A drain reads the unplugged part, which allocates it, and the kernel kills the guest.

It runs under lab/kvm/run, whose kernel is its own, since libvirt needs control groups for the limit.
In the control the domain's memory is anonymous.
"""

# Slow: it needs Ceph, or an emulated host with KVM.


import os
import re
import shutil
import subprocess
import sys

from common import attempt, new_folder
from harness import BIN, wait_for
from small import MIGRATE, A, B, hosts_running, run

SHARED = "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>"
DOMAIN = f"""<domain type='qemu'><name>web</name><memory unit='MiB'>64</memory>
    <maxMemory slots='4' unit='GiB'>4</maxMemory><memtune><hard_limit unit='MiB'>512</hard_limit></memtune>
    {SHARED * ("control" not in sys.argv)}<cpu><numa><cell id='0' cpus='0' memory='64' unit='MiB'/></numa></cpu>
    <os><type arch='x86_64' machine='pc'>hvm</type></os><features><acpi/></features>
    <devices><memballoon model='none'/><controller type='usb' model='none'/>
    <memory model='virtio-mem'><target><size unit='MiB'>768</size><node>0</node>
    <block unit='MiB'>2</block><requested unit='MiB'>0</requested></target></memory></devices></domain>"""


def use_control_groups(lab, fleet):
    for host in fleet.uris:
        files = lab.layout.host(host)
        files.enter.write_text(files.enter.read_text().replace("tmpfs cgroups", "cgroup2 cgroups"))
        settings = files.libvirt / "etc/qemu.conf"
        settings.write_text(
            settings.read_text().replace("controllers = []", 'controllers = ["memory", "cpuset"]')
        )
        lab.command("strike", "kill-libvirtd", host)
    lab.command("undo", "kill-libvirtd")
    for host in fleet.uris:
        fleet.wait_for_libvirtd(host)


def case(lab, fleet):
    use_control_groups(lab, fleet)
    for _ in range(
        5
    ):  # the hosts share a kernel, so their domains' ids, which name groups, must differ
        fleet.connection(B).createXML(DOMAIN, 1).destroy()
    fleet.connection(A).defineXML(DOMAIN).create()
    for here, there in (A, B), (B, A):
        fleet.domain(here, "web").migrateToURI(fleet.uris[there], MIGRATE)
    print("virsh migrate moved it twice:", fleet.domain(A, "web").memoryStats(), flush=True)
    fleet.wait_until_listed({"web": A})
    wait_for(lambda: attempt(lab, "drain", "r01", "--dry-run", "--max-pause", "60s")[0] == 0)
    status, said = attempt(lab, "drain", "r01", "--max-pause", "60s")
    kills = re.findall("Memory cgroup out of memory.*", subprocess.check_output("dmesg", text=True))
    print(said, *kills, fleet.log(A)[-600:], sep="\n")
    if hosts_running(fleet, "web"):
        return False, f"the drain exited with {status}, and the guest runs"
    assert kills
    return (
        True,
        f"the drain exited with {status}, and the kernel killed the guest: {fleet.copies('web')}",
    )


if "GANGWAY_LAB_EMULATED_MACHINE" not in os.environ:
    share = new_folder()
    emulator = [
        "lab/kvm/run",
        "--kernel",
        BIN.parent / "lib/gangway-lab/kvm/6.12",
        "--share",
        share,
    ]
    inside = ["env", "-u", "GANGWAY_LAB_SCRATCH", "tests/defects/run", shutil.copy(__file__, share)]
    status = subprocess.call([*emulator, "--", *inside, *sys.argv[1:]])
    sys.exit(status if status in (0, 1) else 2)
with open("/sys/fs/cgroup/cgroup.subtree_control", "w") as controllers:
    controllers.write("+memory")
run(case, hosts=(1, 1))
