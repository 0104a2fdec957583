"""The source's daemon is killed between the two calls that mount a disk read-only. Once the domain
has left, no mount must be left on the disk. With `control`, it is killed after both.
"""

import subprocess
import sys
from pathlib import Path

import small
from gangway_lab import processes
from harness import wait_for
from small import A, soon
from test_domain_owners import Guest, fleet_with_owners
from test_held_copies import root_arrived
from virt import libvirtd_of


def case(lab, fleet, while_down=lambda lab, host: None):
    guest = Guest(lab, fleet, "web")
    libvirtd = libvirtd_of(lab, A)

    def mounts():
        lines = Path(f"/proc/{libvirtd}/mountinfo").read_text().splitlines()
        return [line.split()[5] for line in lines if line.split()[4] == str(guest.disk)]

    with root_arrived(lab, "web") as (drain, qemu, _):
        wait_for(lambda: any(options.startswith("ro") for options in mounts()))
        lab.command("strike", "kill", A)
        if "control" not in sys.argv:  # as it was before the second call
            enter = ["nsenter", "--mount", "--target", str(libvirtd)]
            flags = "remount,bind,rw,suid,dev,exec,symfollow"
            subprocess.run([*enter, "mount", "-n", "-o", flags, guest.disk], check=True)
        processes.kill([qemu])
    while_down(lab, A)
    lab.command("undo", "kill")
    assert drain.wait(120) == 0
    guest.assert_kept_its_disk()
    return not soon(lambda: not mounts(), 5), f"the mounts on its disk at the source: {mounts()}"


def fleet_of(lab, hosts):
    lab.folder.chmod(0o755)
    return fleet_with_owners(lab)


if __name__ == "__main__":
    small.run(case, make_fleet=fleet_of)
