"""A pause and a slow link are no failures, so the audit allows no page to cross twice or be lost."""

import json
import os
import random
import struct
import time

import pytest
from harness import needs_root, scenario, vms, wait_for

pytestmark = [pytest.mark.long, needs_root]

GUESTS, PAGES = 8, 2048


def code(number, address):
    """It differs between guests only in its addresses, so it is compressed against others' pages."""
    page = bytearray(random.Random(number).randbytes(4096))
    page[0::64], page[1::64] = b"\x48" * 64, b"\x8b" * 64
    for at in range(4, 4096, 512):
        page[at : at + 4] = struct.pack("<I", address)
    return page


def drains(lab):
    return json.loads(lab.gangway("drains", "list", "--json").stdout)


def test_a_drain_that_is_paused_again_and_again(lab):
    for n in range(1, GUESTS + 1):
        own = random.Random(f"guest {n}")
        pages = (code(i, n) if i % 2 else own.randbytes(4096) for i in range(PAGES))
        (lab.folder / f"{n}.raw").write_bytes(b"".join(pages))
    family = {"name": "web", "rack": "r01", "count": GUESTS, "memory": "8MiB"}
    family["image"] = str(lab.folder / "{n}.raw")
    lab.up(scenario(family, hosts=(1, 4), host_memory="128MiB", cap="80Mbps"))
    # At this cap the drain would need over a minute, and the pauses let it have under half of that.
    drain = lab.start_drain("r01", "--cap", "4Mbps")
    wait_for(lambda: drains(lab))
    moments = random.Random(1)
    for _ in range(12):
        wait_for(lambda: drains(lab)[0]["moves"]["moving"] or drain.poll() is not None)
        time.sleep(moments.uniform(0.1, 1))
        if drain.poll() is not None:
            break
        lab.gangway("drains", "pause")
        wait_for(lambda: not drains(lab)[0]["moves"]["moving"])
        lab.gangway("drains", "resume")
    lab.gangway("drains", "set-cap", "80Mbps")
    assert drain.wait(300) == 0
    assert drains(lab)[0]["moves"]["aborted"] > 0
    assert lab.audit()["pages"]["resent"] == 0


def test_drains_that_are_cancelled_on_a_slow_link(lab):
    """GANGWAY_STEERINGS makes it a campaign."""
    family = vms(count=GUESTS, memory="32MiB", zero=0, pools={}, compress=1.0)
    lab.up(scenario(family, hosts=(1, 3), host_memory="512MiB", cap="400Mbps"))
    lab.command("strike", "slow-link", "r01-h01", "--rate", "20Mbps")
    moments = random.Random(1)
    is_open = lambda: any(drain["state"] != "FINISHED" for drain in drains(lab))
    is_moving = lambda: any(drain["moves"]["moving"] for drain in drains(lab))
    for turn in range(int(os.environ.get("GANGWAY_STEERINGS", 4))):
        if is_open():
            lab.gangway("drains", "resume")
        else:
            lab.gangway("drain", "r01", "--max-pause", "60s", "--detach")
        wait_for(is_moving)
        time.sleep(moments.uniform(0.1, 1.5))
        lab.gangway("drains", "cancel" if turn % 2 else "pause")
        wait_for(lambda: not (is_open() if turn % 2 else is_moving()))
    for drain in drains(lab):
        assert not any(int(drain["pages"][name]) for name in ("lost_in_flight", "lacked_bases"))
        assert not int(drain["resent"])
    assert sum(int(drain["pages"]["crossed"]) for drain in drains(lab)) > 0
