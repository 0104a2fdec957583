"""A move commits although its destination could not store the TPM's state.

The destination's system disk fills up during the move, and has room again after the drain. The
control leaves the disk alone.
"""


import contextlib
import libvirt
import os

from ownership_lab import Bug, CONTROL, SOURCE, drain_held, run, say, watch, within
from domains import Fleet, TPM
from harness import wait_for
from virt import move_files


def fill(folder):
    with open(folder / "filler", "wb", buffering=0) as file:
        for size in (1 << 20, 1 << 12, 1 << 10):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
    return folder / "filler"


def case(lab):
    fleet = Fleet(lab, tpms=True, system_disk=True)  # a small ext4 for each host
    watch(lab, "web")
    uuid = fleet.start(SOURCE, "web", devices=TPM).UUIDString()
    fleet.wait_until_listed({"web": SOURCE})
    certificate = fleet.tpm_certificate(SOURCE, "web")

    with drain_held(lab, "web", "paused") as (drain, destination):
        folder = lab.layout.host(destination).libvirt / "lib"
        assert folder.stat().st_dev != lab.folder.stat().st_dev
        filler = None if CONTROL else fill(folder)
    within(30, lambda: drain.poll() is not None)
    if filler:
        filler.unlink()
    status = drain.wait(120)
    wait_for(lambda: not move_files(lab))

    (host,) = fleet.copies("web")
    state = lab.layout.host(host).libvirt / "lib/libvirt/swtpm" / uuid
    say({file.name: file.stat().st_size for file in state.rglob("*") if file.is_file()})
    fleet.domain(host, "web").destroy()
    try:
        fleet.domain(host, "web").create()
    except libvirt.libvirtError as error:
        raise Bug(f"the drain exited with {status}, and web does not start on {host}: {error}")
    if certificate not in (state / "tpm2/tpm2-00.permall").read_bytes():
        raise Bug(
            f"the drain exited with {status}; at its next boot, web has a blank TPM on {host}"
        )
    return f"web starts on {host}, with its own TPM"


run(case)
