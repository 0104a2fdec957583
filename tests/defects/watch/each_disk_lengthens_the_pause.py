"""Each writable disk added 2 ms to the pause, though it was idle. A domain with 150 of them was stopped and left
behind with the default limit, and its dry run passed. virsh pauses it for about 60 ms.

In the control it has one disk.
"""

# Slow: its verdict depends on the machine's speed.

# Breaks: E10

from common import attempt
from field_lab import CONTROL, run
from unusual_domains import A, B, gangway_move, up, virsh_migrate, wait_until_listed, xml

DISKS = 1 if CONTROL else 150


def case(lab):
    fleet = up(lab)
    devices = "<controller type='scsi' model='virtio-scsi'/>"
    for n in range(DISKS):
        (file := lab.layout.guests / f"{n}.raw").write_bytes(bytes(4096))
        devices += f"""<disk type='file'><driver name='qemu' type='raw'/><source file='{file}'/>
            <target dev='sd{chr(97 + n // 26)}{chr(97 + n % 26)}' bus='scsi'/>
            <address type='drive' controller='0' bus='0' target='0' unit='{n}'/></disk>"""
    fleet.connection(B).defineXML(xml("web", devices=devices)).create()
    status, said = virsh_migrate(fleet, "web", B, A)
    assert status == 0, said
    virshs = fleet.domain(A, "web").jobStats(1)["downtime"]
    assert virshs < 150, f"virsh paused it for {virshs} ms, so this machine is too busy"
    wait_until_listed(lab, "web", A)
    dry = attempt(lab, "vm", "move", "web", "--to", B, "--dry-run")[0]
    status, said, report = gangway_move(lab, "web", B, timeout=100)
    pauses = [move["known_pause_us"] // 1000 for move in report["moves"]]
    if status == 0:
        return True, f"it moved, with pauses of {pauses} ms"
    reason = next((line.strip() for line in said.splitlines() if "stays on" in line), said[-300:])
    return (
        False,
        f"virsh paused it for {virshs} ms, the dry run's status is {dry}, but after pauses of {pauses} ms {reason}",
    )


run(case)
