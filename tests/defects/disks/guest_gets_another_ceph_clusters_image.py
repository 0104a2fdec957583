"""Each rack has a Ceph cluster of its own, and each cluster an image `images/web`. A domain's disk names
no monitor, so its host's ceph.conf chooses the cluster. The dry run and the drain exit with 0, and the
running guest then has the other cluster's image as its disk.

With `alias` the disk names the monitor "ceph-mon", which each rack resolves to its own.
In the control both hosts use one cluster.

It needs Ceph in build/services-bookworm, as tests/libvirt/services unpacks it.
"""

# Slow: it needs Ceph, or an emulated host with KVM.


import atexit
import os
import subprocess
import sys
import uuid

import libvirt_qemu
from common import TREE, attempt
from harness import wait_for
from small import A, B, hosts_running, image, run
from virt import libvirtd_of

os.environ["GANGWAY_LAB_OVERLAY"] = str(TREE / "build/services-bookworm/usr")
WHERE = (
    "<host name='ceph-mon'/>" if "alias" in sys.argv else "<config file='/etc/libvirt/ceph.conf'/>"
)
DISK = f"""<disk type='network'><driver type='raw' cache='none'/><target dev='vda' bus='virtio'/>
    <source protocol='rbd' name='images/web'>{WHERE}</source></disk>"""
CLIENT = """[global]
mon_host = {address}
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
"""
SERVER = """fsid = {id}
public_addr = {address}
run_dir = {folder}
log_file = {folder}/$name.log
mon_cluster_log_to_file = false
mon_data = {folder}/mon
mon_data_avail_crit = 1
osd_data = {folder}/osd
osd_objectstore = memstore
osd_pool_default_size = 1
osd_crush_chooseleaf_type = 0
"""
WRITE = 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "write -q -P 0x57 0 512"'


def tool(*words):
    return subprocess.check_output(list(map(str, words)), timeout=120, stderr=subprocess.DEVNULL)


def serve(*words):
    process = subprocess.Popen(
        list(map(str, words)), stdin=subprocess.PIPE, stderr=subprocess.DEVNULL
    )
    atexit.register(process.kill)
    return process.pid


def network_of(pid):
    return "nsenter", "--net", "--target", pid


def ip(pid, words):
    tool(*network_of(pid), "ip", *words.split())


def storage_network(lab):
    holder = serve("unshare", "--net", "cat")
    wait_for(lambda: os.readlink(f"/proc/{holder}/exe").endswith("/cat"))
    ip(holder, "link set lo up")
    ip(holder, "link add name storage up type bridge")
    users = [pid for host in (A, B) for pid in (lab.hosts()[host]["pid"], libvirtd_of(lab, host))]
    for number, pid in enumerate(users, 10):
        ip(holder, f"link add to{number} master storage up type veth peer name ceph netns {pid}")
        ip(pid, f"address add 10.231.0.{number}/24 dev ceph")
        ip(pid, "link set ceph up")
    return holder


def start_ceph(lab, holder, address, content):
    """Returns a function that reads the beginning of its image."""
    ip(holder, f"address add {address}/24 dev storage")
    folder, id = lab.folder / address, uuid.uuid4()
    (folder / "osd").mkdir(parents=True)
    (folder / "conf").write_text((CLIENT + SERVER).format(id=id, address=address, folder=folder))
    inside = *network_of(holder), lab.layout.host(A).enter, "env", f"CEPH_CONF={folder}/conf"
    tool(*inside, "ceph-mon", "-i", "a", "--mkfs")
    serve(*inside, "ceph-mon", "-f", "-i", "a")
    tool(*inside, "ceph", "osd", "create", id)
    tool(*inside, "ceph-osd", "-i", 0, "--mkfs", "--osd-uuid", id)
    serve(*inside, "ceph-osd", "-f", "-i", 0)
    tool(*inside, "ceph", "osd", "pool", "create", "images", 1)
    tool(*inside, "rbd", "import", image(folder / "raw", content), "images/web")
    return lambda: tool(*inside, "rbd", "export", "images/web", "-")[:16]


def case(lab, fleet):
    holder = storage_network(lab)
    own = start_ceph(lab, holder, "10.231.0.1", b"the guest's data")
    other = start_ceph(lab, holder, "10.231.0.2", b"another's data..")
    for host, address in (A, "10.231.0.1"), (
        B,
        "10.231.0.1" if "control" in sys.argv else "10.231.0.2",
    ):
        files = lab.layout.host(host).libvirt
        (files / "etc/ceph.conf").write_text(CLIENT.format(address=address))
        with open(files / "hosts", "a") as names:
            names.write(f"{address} ceph-mon\n")
    fleet.start(A, "web", devices=DISK)
    fleet.wait_until_listed({"web": A})
    fleet.configure(
        [A, B],
        "guests",
        allow=["devices/disk[network]", "source/host", "source/config", "/etc/libvirt/ceph.conf"],
    )

    foretold = attempt(lab, "drain", "r01", "--dry-run", "--max-pause", "60s")[0]
    status, said = attempt(lab, "drain", "r01", "--max-pause", "60s")
    print(said)
    assert "guests.allow" not in said
    (host,) = hosts_running(fleet, "web")
    assert host == B or "control" not in sys.argv
    libvirt_qemu.qemuMonitorCommand(fleet.domain(host, "web"), WRITE, 1)
    return own() != b"W" * 16, (
        f"the dry run exited with {foretold}, and the drain with {status}; after a write to the guest's disk on "
        f"{host}, its own image begins {own()}, and the other cluster's {other()}"
    )


if __name__ == "__main__":
    run(case, hosts=(1, 1))
