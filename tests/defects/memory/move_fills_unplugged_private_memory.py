"""A domain has 32 MiB in a private memfd, and a virtio-mem device of 2 GiB with nothing plugged. It counts as
32 MiB, so a host with 1 GiB for guests takes it. The move then fills all 2 GiB, at both ends. virsh fills none.

In the control the memfd is shared.
"""

# Slow: CI has no time for more labs that are expected to fail.

# Breaks: E10

from field_lab import CONTROL, run
from unusual_domains import (
    A,
    B,
    gangway_move,
    mib_of,
    pid_on,
    up,
    virsh_migrate,
    wait_until_listed,
    xml,
)

MORE = f"""<memoryBacking><source type='memfd'/><access mode='{"shared" if CONTROL else "private"}'/></memoryBacking>
    <maxMemory slots='2' unit='GiB'>4</maxMemory>
    <cpu><numa><cell id='0' cpus='0' memory='32' unit='MiB'/></numa></cpu>"""
DEVICE = """<memory model='virtio-mem'><target><size unit='GiB'>2</size><node>0</node>
    <block unit='MiB'>2</block><requested unit='MiB'>0</requested></target></memory>"""


def case(lab):
    fleet = up(lab, memory="1GiB")
    fleet.connection(B).defineXML(xml("web", 32, MORE, DEVICE)).create()
    status, said = virsh_migrate(fleet, "web", B, A)
    assert status == 0, said
    before = mib_of(pid_on(lab, "web", A))
    wait_until_listed(lab, "web", A)
    status, said, _ = gangway_move(lab, "web", B, "--max-pause", "20s", timeout=60)
    host = B if status == 0 else A
    after = mib_of(pid_on(lab, "web", host))
    return (
        after < 1024,
        f"its QEMU had {before} MiB after virsh's move, and has {after} on {host} (status {status})",
    )


run(case)
