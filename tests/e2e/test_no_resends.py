"""A pause and a slow link are no failures, so the audit allows no page to cross twice or be lost."""

import json
import random
import struct
import time

import pytest
from harness import needs_root, scenario, wait_for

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
