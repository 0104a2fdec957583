"""What several scripts share. They run from the root of a built checkout."""

import os
import shutil
import struct
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

sys.path[:0] = [os.path.abspath(each) for each in ("tests/defects/lib", "tests/e2e", "lab")]
os.environ.setdefault("GANGWAY_BIN", os.path.abspath("build/bin"))

from common import attempt  # noqa: E402
from domains import Fleet
from harness import Lab, wait_for  # noqa: E402
from virt import Hosts, cluster, move_files  # noqa: E402

CONTROL = "control" in sys.argv[1:]
SOURCE, DESTINATION = "r01-h01", "r02-h01"


def run(case):
    """`case(lab)` returns whether the system behaved rightly, and why."""
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    lab = Lab(Path(tempfile.mkdtemp(prefix="gangway-", dir=scratch)))
    lab.folder.chmod(0o711)
    try:
        is_right, reason = case(lab)
        status = 0 if is_right else 1
    except BaseException as error:
        traceback.print_exc()
        status, reason = 2, f"could not set the case up: {error!r:.300}"
    try:
        lab.down()
        shutil.rmtree(lab.folder)
    except Exception:
        traceback.print_exc()
    print(["right", "BUG", "no result"][status] + ": " + reason)
    sys.exit(status)


def use_libvirt_9():
    os.environ.pop("GANGWAY_LAB_OVERLAY", None)


def fleet_with(lab, user, **settings):
    """As Fleet, but its QEMUs run as that user."""
    document = cluster(user=user)
    document["libvirt"] |= settings
    del document["vms"]
    lab.up(document)
    fleet = Fleet.__new__(Fleet)
    Hosts.__init__(fleet, lab)
    fleet.lab = lab
    fleet.wait_until_live()
    return fleet


def virsh(lab, host, *arguments):
    command = [lab.layout.host(host).enter, "virsh", "-q", "-c", "qemu:///system", *arguments]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    return done.returncode, " ".join((done.stdout + done.stderr).split())


def move(lab, name, timeout=150):
    """The exit status of `vm move`, and what it printed."""
    wait_for(lambda: name in lab.vms())
    arguments = "vm", "move", name, "--to", DESTINATION, "--max-pause", "60s"
    return attempt(lab, *arguments, timeout=timeout)


def wait_until_settled(lab):
    wait_for(lambda: not move_files(lab))


def with_uefi(definition, variables=None):
    """Without `variables` it is as `virt-install --boot uefi` writes it: libvirt chooses the files."""
    definition = definition.replace("machine='pc'", "machine='q35'")
    if variables is None:
        return definition.replace("<os>", "<os firmware='efi'>")
    return definition.replace(
        "</os>",
        "<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>"
        "<nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>"
        f"/var/lib/libvirt/qemu/nvram/{variables}_VARS.fd</nvram></os>",
    )


def variables_on(lab, host, name):
    return lab.layout.host(host).libvirt / f"lib/libvirt/qemu/nvram/{name}_VARS.fd"


def add_variable(file, name):
    """Appends a valid variable to OVMF's store, as an installer adds its boot entry."""
    store, at = bytearray(file.read_bytes()), 0x64
    while store[at : at + 2] == b"\xaa\x55":
        at = (at + 60 + sum(struct.unpack_from("<II", store, at + 36)) + 3) & ~3
    text, data = (name + "\0").encode("utf-16-le"), b"the guest's own"
    record = struct.pack("<HBBI28xII16s", 0x55AA, 0x3F, 0, 7, len(text), len(data), b"g" * 16)
    record += text + data
    store[at : at + len(record)] = record
    file.write_bytes(store)


def has_variable(file, name):
    return file.exists() and name.encode("utf-16-le") in file.read_bytes()
