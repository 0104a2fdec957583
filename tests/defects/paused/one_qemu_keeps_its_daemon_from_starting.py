"""A tenant that has taken over its QEMU makes two mappings of equal size that look like RAM
blocks. gdb stands in for it. The next daemon cannot adopt that domain, and tries for ever
before it does anything else. So the host never comes back, and a neighbour that was paused in a
move would stay paused. With --control the QEMU is left alone.
"""

# Open: expected to fail until this defect is fixed.

import subprocess
import sys

from common import ask
from gangway_lab import processes
from harness import BIN, wait_for
from hostile import HOSTILE, judge, libvirt_lab, qemu_of, within


def main():
    with libvirt_lab(user="libvirt-qemu") as (lab, fleet):
        for name in ("escaped", "neighbour"):
            fleet.start(HOSTILE, name)
        fleet.wait_until_listed({"escaped": HOSTILE, "neighbour": HOSTILE})
        if "--control" not in sys.argv:
            calls = [
                "set $at = ((char *(*)(long, long, int, int, int, long)) mmap)(0, 20 << 20, 3, 0x22, -1, 0)"
            ]
            calls += [
                f"call ((int (*)(char *, long, int)) madvise)($at + ({at} << 20), 4 << 20, 10)"
                for at in (4, 12)
            ]  # MADV_DONTFORK
            said = subprocess.run(
                [
                    "gdb",
                    "-batch",
                    "-nx",
                    "-p",
                    str(qemu_of(lab, HOSTILE, "escaped")),
                    *(f"--eval-command={each}" for each in calls),
                ],
                capture_output=True,
                text=True,
                timeout=120,
            )
            sizes = [
                len(block) >> 20 for block in processes.ram_blocks(qemu_of(lab, HOSTILE, "escaped"))
            ]
            assert sizes.count(4) == 2, f"{sizes}: {said.stdout} {said.stderr}"
        lab.command("strike", "kill", HOSTILE)  # as in an upgrade
        is_live = lambda: any(
            host["live"] for host in ask(lab, "host", "list") if host["name"] == HOSTILE
        )
        wait_for(lambda: not is_live())
        subprocess.run(
            [BIN / "gangway-lab", "undo", "--dir", lab.layout.root],
            capture_output=True,
            timeout=200,
        )
        is_back = within(30, is_live)
        print(fleet.log(HOSTILE).strip().splitlines()[-1])
        return (
            not is_back,
            f"30 s after its restart, the daemon of {HOSTILE} is {'back' if is_back else 'still not back'}",
        )


judge(main)
