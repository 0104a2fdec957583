"""A disk's server stalls after the move's last check of it, as the guest is being stopped. The guest then stands
still for as long as the stall lasts, whatever the limit of its pause.
"""

# Open: QEMU stops the processors first, and then waits for its disks with its main lock held.
# Breaks: C3

import threading

from faults_lab import Bug, run
from domains import Fleet, disk
from last_rounds import as_the_pause_begins
from small import A, soon, with_breakpoints
from test_domain_storage import FileThatCannotFlush

WRITE = 16  # FUSE's


class WrittenFile(FileThatCannotFlush):
    was_written = threading.Event()

    def _body(self, operation, arguments):
        if operation != WRITE:
            return super()._body(operation, arguments)
        self.was_written.set()
        return arguments[16:20] + bytes(4)


CODE = bytes.fromhex(
    "31c08ec0"  # xor ax, ax; mov es, ax
    "b80103bb007eb90200ba8000cd13"  # again: write the second sector
    "ebf0"  # jmp again
)


def case(lab):
    path, sector = lab.folder / "image", CODE.ljust(510, b"\0") + b"\x55\xaa"
    file = WrittenFile(path, sector.ljust(1 << 20, b"\0"))
    try:
        fleet = Fleet(lab, hosts=(1, 1))
        fleet.configure(list(fleet.uris), "guests", allow=[str(path)])
        with_breakpoints(lab, "web")
        fleet.start(A, "web", devices=disk(path).replace("'vda' bus='virtio'", "'hda' bus='ide'"))
        fleet.wait_until_listed({"web": A})
        assert file.was_written.wait(60)
        with as_the_pause_begins(lab, "web", lambda: lab.start_drain("r01", max_pause="2s")):
            file.waiting, before = [], len(lab.log("web"))
        has_run = lambda: any(entry["event"] == "resume" for entry in lab.log("web")[before:])
        is_frozen = not soon(has_run, 8)
        assert file.waiting, "the guest had nothing to flush"
        if is_frozen:
            raise Bug("under a limit of 2 s, the guest has stood still for 8 s")
        return "the guest runs again"
    finally:
        file.remove()


run(case)
