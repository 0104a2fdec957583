"""A pool's volume that a snapshot has made a backing file is treated like any other backing file."""

import json
import subprocess

import libvirt
import pytest
from domains import Fleet
from harness import needs_root, wait_for

pytestmark = [needs_root, pytest.mark.long]

SOURCE = "r01-h01"
DISK = """<disk type='volume'><driver name='qemu' type='qcow2'/><source pool='{}' volume='{}'/>
    <target dev='vda' bus='virtio'/></disk>"""
SNAPSHOT = """<domainsnapshot><disks>
    <disk name='vda' snapshot='external'><source file='{}'/></disk></disks></domainsnapshot>"""


def add_pool(fleet, host, name, folder, *volumes):
    folder.mkdir(parents=True, exist_ok=True)
    for volume in volumes:
        if not (folder / volume).exists():
            command = ["qemu-img", "create", "-q", "-f", "qcow2", folder / volume, "1M"]
            subprocess.run(command, check=True)
    fleet.connection(host).storagePoolCreateXML(
        f"<pool type='dir'><name>{name}</name><target><path>{folder}</path></target></pool>"
    )


def start_with_snapshots(lab, fleet, pools):
    """Each domain has the volume of its own name, in the pool that `pools` gives it."""
    for name, pool in pools.items():
        fleet.start(SOURCE, name, devices=DISK.format(pool, name)).snapshotCreateXML(
            SNAPSHOT.format(lab.layout.guests / f"{name}.top"),
            libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
            | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA,
        )
    wait_for(lambda: pools.keys() <= fleet.running().keys())
    for name in pools:  # a label is published together with the disks as they are now
        lab.gangway("vm", "label", name, "--group", name)
    wait_for(lambda: all(lab.vms()[name]["group"] == name for name in pools))


def test_a_backing_volume_moves_unless_its_destination_forbids_it(lab):
    fleet, shared = Fleet(lab, (1, 2)), lab.layout.guests
    for host in fleet.uris:
        add_pool(fleet, host, "shared", shared / "pool", "db", "plain")
        add_pool(fleet, host, "forbidden", lab.folder / "forbidden", "secret")
    fleet.start(SOURCE, "plain", devices=DISK.format("shared", "plain"))
    wait_for(lambda: "plain" in lab.vms())
    start_with_snapshots(lab, fleet, {"db": "shared", "secret": "forbidden"})
    (refusal,) = json.loads(fleet.drain("r01", "--json", status=3))["refusals"]
    assert refusal["guest"] == "secret"
    assert f"does not let it read {lab.folder}/forbidden/secret" in refusal["reason"]
    assert [name for name, host in fleet.running().items() if host == SOURCE] == ["secret"]
