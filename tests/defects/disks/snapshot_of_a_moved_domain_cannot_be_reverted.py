"""A snapshot that is taken after a move keeps the move's relabel='no'.

After the next cold boot, `virsh snapshot-revert` ends the guest, and cannot start it again.
The control moves the domain with `virsh migrate`.
"""

# Open: expected to fail until this defect is fixed.

import subprocess

from field_lab import CONTROL, DESTINATION, SOURCE, fleet_with, move, run, virsh, wait_until_settled


def case(lab):
    from domains import disk

    fleet = fleet_with(lab, "libvirt-qemu", ownership=True)  # as libvirt is by default
    shared = lab.layout.guests / "nfs"
    shared.mkdir(parents=True, exist_ok=True)
    shared.chmod(0o777)
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", shared / "web", "8M"], check=True)
    fleet.start(SOURCE, "web", devices=disk(shared / "web").replace("'raw'", "'qcow2'"))
    if CONTROL:
        options = f"--live --persistent --undefinesource --unsafe --migrateuri unix://{shared}/s"
        moved = virsh(lab, SOURCE, "migrate", *options.split(), "web", fleet.uris[DESTINATION])
    else:
        moved = move(lab, "web")
    assert moved[0] == 0, moved
    wait_until_settled(lab)

    for command in ("snapshot-create-as web before-upgrade", "destroy web", "start web"):
        done = virsh(lab, DESTINATION, *command.split())
        assert done[0] == 0, done
    status, said = virsh(lab, DESTINATION, "snapshot-revert", "web", "before-upgrade")
    state = fleet.copy(DESTINATION, "web").state
    return (status, state) == (0, "running"), f"after the revert the guest is {state}. {said[-60:]}"


run(case)
