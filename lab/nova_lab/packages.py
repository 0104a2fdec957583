"""The unpacked packages of OpenStack, and the way into those of a newer Nova.

GANGWAY_NOVA names a newer Debian, such as trixie. All of Nova's programs then come from that, with
its own Python. The other services stay those of Debian 12.
"""

import fcntl
import os
import shlex
import shutil
from pathlib import Path

from gangway_lab import linux

from .site import BIN, SOURCE

PYTHON = "/usr/bin/python3"
MODULES = "usr/lib/python3/dist-packages"
DRIVER = SOURCE / "nova-driver/gangway_nova"


def _unpack(folder: Path, *suite: str) -> Path:
    """Several processes may call this at once."""
    with folder.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "usr").exists():
            print(f"nova-lab: unpacking OpenStack into {folder}", flush=True)
            linux.tool(SOURCE / "tools/unpack-openstack", folder, *suite)
    return folder


def openstack() -> Path:
    """The folder that has the /usr of Debian 12's OpenStack."""
    return _unpack(BIN.parent / "openstack")


def newer_nova() -> Path | None:
    """The same for the Nova of GANGWAY_NOVA, if that is set."""
    suite = os.environ.get("GANGWAY_NOVA")
    return _unpack(BIN.parent / f"nova-{suite}", suite) if suite else None


def write_way_in(newer: Path, folder: Path) -> Path:
    """Returns a script that runs its arguments with that Nova and Gangway's driver. It needs root."""
    drivers = folder / "driver/nova/virt"
    drivers.mkdir(parents=True)
    (drivers / "gangway").symlink_to(DRIVER)
    # The second hides the modules of the older Python.
    layers = {"/usr": f"{newer}/usr:/usr", f"/{MODULES}": f"{folder}/driver:{newer}/{MODULES}"}
    script = folder / "enter"
    script.write_text(
        "#!/usr/bin/env -S unshare --mount sh -e\n"
        + "".join(
            f"mount -nt overlay -o {shlex.quote(f'lowerdir={lower}')} nova-lab {place}\n"
            for place, lower in layers.items()
        )
        + f'PYTHONPYCACHEPREFIX={shlex.quote(str(newer / "bytecode"))} exec "$@"\n'
    )
    script.chmod(0o755)
    return script


def copy_traits(newer: Path, modules: Path) -> None:
    """Placement must know the traits that the newer Nova reports. Their loader stays the older one."""
    traits = modules / "os_traits"
    shutil.copytree(newer / MODULES / traits.name, traits, ignore=shutil.ignore_patterns("tests"))
    (traits / "__init__.py").unlink()
