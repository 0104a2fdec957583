"""The `vm settle` that `vm list` gives is refused, since it names a disk that the definition lacks.

A second disk is attached without `--config`, and the source loses power in the pause. The advice has the
disks of the running domain, and `vm settle` wants those of its next boot. The control uses `--persistent`.
"""

import re

import libvirt

from faults_lab import Bug, CONTROL, SOURCE, attempt, drain_held, last_error, run, say, watch
from domains import Fleet, disk
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "db")
    folder = lab.layout.guests
    for name in ("a.img", "b.img"):
        (folder / name).write_bytes(bytes(1 << 20))
    domain = fleet.start(SOURCE, "db", devices=disk(folder / "a.img"))
    flags = libvirt.VIR_DOMAIN_AFFECT_LIVE | libvirt.VIR_DOMAIN_AFFECT_CONFIG * CONTROL
    domain.attachDeviceFlags(disk(folder / "b.img").replace("'vda'", "'vdb'"), flags)
    fleet.wait_until_listed({"db": SOURCE})
    with drain_held(lab, "db", "paused") as (drain, _):
        fleet.cut_power(SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE})

    say(advice := wait_for(lambda: last_error(lab, domain.UUIDString())))
    command = re.search("`gangway (vm settle .*?)`", advice)[1]
    status, said = attempt(lab, *re.sub("vd(.)=FILE", rf"vd\1={folder}/\1.img", command).split())
    if status != 0:
        raise Bug(f"the advised command is refused: {said}")
    return "the advised command settles db"


run(case)
