"""An image can get no hard link, and is replaced in the pause of its domain's move. The domain stays paused.
The image has as many links as its file system allows. With `control` it has one.
"""

# Open: QEMU opens its image again by the path, and no file without a link can be put back there.
# Breaks: C3

import errno
import os

from rounds_lab import CONTROL

from domains import disk
from small import A, held_at, hosts_running, image, run, soon, start_drain, with_breakpoints


def use_up_links(file):
    (folder := file.with_name("links")).mkdir()
    try:
        for number in range(1 << 16):
            os.link(file, folder / str(number))
    except OSError as error:
        return error.errno == errno.EMLINK


def case(lab, fleet):
    file = image(lab.layout.guests / "web.img")
    assert CONTROL or use_up_links(file), "this file system allows too many links"
    with_breakpoints(lab, "web")
    fleet.start(A, "web", devices=disk(file))
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "paused") as arrive:
        start_drain(lab, "r01")
        arrive()
        image(file.with_name("other.img"), b"other").rename(file)
    return not soon(lambda: hosts_running(fleet, "web"), 15), f"web is {fleet.copies('web')}"


run(case, hosts=(1, 1))
