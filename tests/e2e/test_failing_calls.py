"""One look at a file, or one sync, fails with EIO in either daemon. No write may be lost.

Each test fails every STRIDE-th call in turn, beginning at one that SEED chooses. The short forms
are tests/unit/*/failing_calls_test.cc.
"""

import itertools
import mmap
import os
import struct

import pytest
from harness import BIN, needs_root, wait_for
from local_files import DESTINATION, SOURCE, LocalFleet
from running_disks import RunningFleet
from test_local_disk_faults import bring_back
from virt import move_files

pytestmark = [needs_root, pytest.mark.long, pytest.mark.slow]

STRIDE, SEED = int(os.environ.get("STRIDE", 7)), int(os.environ.get("SEED", 0))
PLAN = struct.Struct("q248s256s")  # as in tests/support/failing_calls.h


class FailingCalls:
    def __init__(self, file):
        file.write_bytes(bytes(PLAN.size))
        with open(file, "r+b") as opened:
            self._plan = mmap.mmap(opened.fileno(), PLAN.size)

    def each(self):
        """Yields a function that makes a later call fail, until a round has had too few calls."""
        for n in itertools.count(1 + SEED % STRIDE, STRIDE):
            yield lambda: PLAN.pack_into(self._plan, 0, n, b"libvirt/images", b"")
            if not self._failed:
                assert n > STRIDE
                return

    def stop(self):
        struct.pack_into("q", self._plan, 0, 0)
        self._failed = PLAN.unpack_from(self._plan)[2].partition(b"\0")[0].decode()
        print("failed:", self._failed, flush=True)


@pytest.fixture
def calls(tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", str(BIN.parent / "tests/libfailing_calls.so"))
    monkeypatch.setenv("FAILING_CALLS", str(tmp_path / "plan"))
    return FailingCalls(tmp_path / "plan")


def bring_home(fleet, *options):
    """It leaves nothing at the destination that could shorten the next move."""
    fleet.lab.gangway("uncordon", "r01")
    if DESTINATION in fleet.copies("db"):
        fleet.drain("r02", *options)
        fleet.lab.gangway("uncordon", "r02")
    wait_for(lambda: not move_files(fleet.lab))
    for host in fleet.uris:
        for name in fleet.names(host) if host == DESTINATION else fleet.hidden(host):
            (fleet.images(host) / name).unlink(missing_ok=True)


def test_the_move_of_a_definition_and_then_a_blackout(lab, calls):
    fleet = LocalFleet(lab)
    content = fleet.define_db()
    for begin in calls.each():
        begin()
        lab.start_drain("r01", "--move-definitions").wait(300)
        wait_for(lambda: not move_files(lab))
        calls.stop()
        for host in fleet.uris:
            fleet.cut_power(host, confirm=False)
        bring_back(fleet)
        fleet.wait_until_live()
        fleet.assert_whole_on_one_host(content)
        bring_home(fleet, "--move-definitions")
        content = fleet.content(SOURCE)
        fleet.sync()


@pytest.mark.parametrize("ending", ["commit", "abort", "settle"])
def test_the_move_of_a_running_guest(lab, calls, ending):
    fleet = RunningFleet(lab)
    for host in fleet.uris:  # later daemons must use the relay too
        config, relay = lab.layout.host(host).config, "qemu+unix:///system?socket=/run/relay"
        config.write_text(config.read_text().replace("qemu:///system", relay))
    for begin in calls.each():
        if ending == "commit":
            begin()
            drain = lab.start_drain("r01")
        else:
            drain, released = fleet.drain_until("last round" if ending == "abort" else "resuming")
            if ending == "abort":
                begin()
                lab.gangway("drains", "cancel")
            else:
                for host in fleet.uris:
                    lab.command("strike", "kill", host)
                begin()
                lab.command("undo")
            fleet.holds.clear()
            released.set()
        drain.wait(300)
        wait_for(lambda: not move_files(lab))
        calls.stop()
        # In doubt a host keeps a copy, or the second link to an image, which has no extension.
        for host in fleet.uris:
            for file in (fleet.images(host) / name for name in fleet.hidden(host)):
                if file.suffix in (".kept", ""):
                    file.unlink(missing_ok=True)
        fleet.assert_whole_on_one_host()
        fleet.wait_until_live()
        bring_home(fleet)
