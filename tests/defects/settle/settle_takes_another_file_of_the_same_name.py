"""`vm settle` gives a domain to a host that has another file at its disk's path, without a word.

That host mounts an old copy of the storage. A move to it is refused, since that folder "is not
shared". The settle only looks whether the path exists. In the control it has the same storage.
"""


import subprocess
from pathlib import Path

from faults_lab import Bug, CONTROL, PAUSE, SOURCE, THIRD, attempt, drain_held, run, starts, watch
from domains import Fleet, disk
from harness import wait_for
from virt import libvirtd_of, move_files, qemu_processes


def case(lab):
    fleet = Fleet(lab, hosts=(1, 2, 2))
    watch(lab, "db")
    for name in ("live", "copy"):
        (lab.layout.guests / name).mkdir()
        (lab.layout.guests / name / "db.img").write_bytes(name.encode().ljust(1 << 20))
    image = lab.layout.guests / "live/db.img"
    if not CONTROL:
        mount = ["mount", "--bind", lab.layout.guests / "copy", image.parent]
        for pid in (libvirtd_of(lab, THIRD), lab.hosts()[THIRD]["pid"]):
            subprocess.run(["nsenter", "-m", "-t", str(pid), *mount], check=True)
    fleet.start(SOURCE, "db", devices=disk(image))
    fleet.wait_until_listed({"db": SOURCE})
    status, _ = attempt(lab, "vm", "move", "db", "--to", THIRD, *PAUSE, *["--dry-run"] * CONTROL)
    assert status == (0 if CONTROL else 3)

    with drain_held(lab, "db", "paused", "--to", "r02") as (drain, _):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE})
    status, _ = attempt(lab, "vm", "settle", "db", "--on", THIRD, "--disk", f"vda={image}")
    if status != 0:
        assert not CONTROL and not fleet.copy(THIRD, "db")
        lab.gangway("vm", "settle", "db", "--on", "r02-h01", "--disk", f"vda={image}")
        return f"`vm settle` refuses {THIRD}, and takes a host that has the disk"
    assert starts(fleet.domain(THIRD, "db"))
    (qemu,) = qemu_processes(lab, "db")
    if not Path(f"/proc/{qemu}/root{image}").read_bytes().startswith(b"live"):
        raise Bug(
            f"`vm settle` exits with 0, and db boots on {THIRD} from the old copy of its disk"
        )
    return f"db boots on {THIRD} from its own disk"


run(case)
