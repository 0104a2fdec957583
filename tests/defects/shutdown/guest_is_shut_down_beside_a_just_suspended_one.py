"""Two domains of a `--shut-down` group cannot move. One is suspended just before the drain. Its host reports that only
after 3 s, so the drain takes it for running, and shuts the other down, in vain: the rack is not safe.
With `control`, the drain begins 8 s after the suspend."""

# Promise:

import sys
import time

from domains import disk
from small import A, drain, image, run

# A boot sector that heeds ACPI's power button.
OBEDIENT = (
    bytes.fromhex("ba0206b80001efba0006fbf4faedf6c40174f7ba0406b80020efebfe").ljust(510, b"\0")
    + b"\x55\xaa"
)


def case(lab, fleet):
    def start(name):
        device = disk(image(lab.layout.guests / name, OBEDIENT))
        return fleet.start(
            A, name, devices=device.replace("type='raw'", "type='raw' cache='unsafe'")
        )

    cache, idle = start("cache"), start("idle")
    fleet.wait_until_listed({"cache": A, "idle": A})
    lab.gangway("vm", "label", "cache", "idle", "--group", "spare")
    lab.gangway("group", "set", "spare", "--shut-down")
    time.sleep(3)  # they boot
    idle.suspend()
    time.sleep(8 * ("control" in sys.argv))
    status, said = drain(lab, "r01")
    assert status == 3 and idle.isActive(), said
    return not cache.isActive(), f"cache {'runs' if cache.isActive() else 'was shut down'}: {said}"


run(case)
