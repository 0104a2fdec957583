"""Import this first. It finds the checkout's plumbing from the current folder."""

import os
import subprocess
import sys
from pathlib import Path

ROOT = Path.cwd()
os.environ.setdefault("GANGWAY_BIN", str(ROOT / "build/bin"))
sys.path[1:1] = [str(ROOT / each) for each in ("tests/defects/lib", "tests/e2e", "lab")]
IS_CONTROL = "control" in sys.argv

NVRAM = "/var/lib/libvirt/qemu/nvram"


def on(lab, host, path):
    """Where a path under that host's /var is, seen from outside the lab."""
    return lab.layout.host(host).libvirt / str(path).removeprefix("/var/")


def with_named_variables(xml, file):
    return xml.replace(
        "</os>",
        "<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>"
        f"<nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>{NVRAM}/{file}</nvram></os>",
    )


def with_automatic_uefi(xml):
    """As `virt-install --boot uefi` writes it."""
    return xml.replace("<os>", "<os firmware='efi'>")


def boot_once(domain):
    """libvirt then has made its file of variables."""
    domain.createWithFlags(1)  # paused
    domain.destroy()


def stamp(file, text):
    """Puts a text into the unused end of a file of variables, in place of a guest's own variable."""
    with open(file, "r+b") as opened:
        opened.seek(-4096, os.SEEK_END)
        opened.write(text)
        opened.flush()
        os.fsync(opened.fileno())


def run_with_unprivileged_qemu(case, **options):
    """As small.run(). The lab runs QEMU as root unless other users can enter its folder."""
    import small

    folder = small.new_folder()
    folder.chmod(0o755)
    small.new_folder = lambda: folder
    small.run(case, user="libvirt-qemu", **options)


def as_qemu(lab, host, *command):
    """Runs a command as QEMU's user on that host of the lab, and returns its status."""
    from gangway_lab.libvirt_host import QEMU_USER_ID

    ids = [f"--reuid={QEMU_USER_ID}", f"--regid={QEMU_USER_ID}", "--clear-groups"]
    return subprocess.run([lab.layout.host(host).enter, "setpriv", *ids, *command]).returncode


# A boot sector. It reads the first sector of its second disk to the address 0x6000. If that begins with
# zeros, it writes the 8 KiB that follow this code to the start of that disk. Then it sets the byte 0x500.
GUEST = bytes.fromhex(
    "31c08ed88ec08ed0bc0050fbb80102bb0060b90100ba8100cd13833e006000751cb81002bb0080b90200ba8000cd13"
    "b81003bb0080b90100ba8100cd13c606000501f4ebfd"
)


def disks_of_a_guest(lab, name, writes=b""):
    """That program on a read-only disk, and an empty raw disk NAME.img as vdb."""
    from disk_jobs import disk_xml
    from small import image

    program = image(
        lab.layout.guests / f"{name}.boot", GUEST.ljust(510, b"\0") + b"\x55\xaa" + writes
    )
    own = image(lab.layout.guests / f"{name}.img")
    lab.layout.guest_log(name).touch()
    lab.layout.guest_log(name).chmod(0o666)  # the lab's probe in QEMU appends to it
    return disk_xml(program, more="<readonly/><boot order='1'/>") + disk_xml(
        own, more="<boot order='2'/>", target="vdb"
    )


def first_sector_seen_by(domain):
    """Waits until that program has ended."""
    from harness import wait_for

    wait_for(lambda: domain.memoryPeek(0x500, 1, 2) == b"\1", 60)
    return domain.memoryPeek(0x6000, 512, 2).rstrip(b"\0")


def empty_qcow2(lab, backing, form):
    file = lab.folder / "header"
    options = ["-qf", "qcow2", "-o", "cluster_size=512", "-u", "-b", backing, "-F", form]
    subprocess.run(["qemu-img", "create", *options, file, "1M"], check=True)
    return file.read_bytes()


def lose_the_destination(lab, fleet, name):
    """It loses power after the handover, before the commit, and is confirmed off. Returns what `vm list`
    then says of the domain, or "" if it could simply be started at its source."""
    from common import attempt
    from harness import wait_for
    from test_domain_arrivals import SOURCE, handed_over
    from virt import move_files

    drain, _, host = handed_over(lab, name)
    wait_for(lambda: fleet.copy(host, name).state == "running")
    fleet.cut_power(host)
    note = lambda: lab.vms().get(name, {}).get("last_error", "")
    wait_for(lambda: "--disk" in note() or SOURCE not in move_files(lab), 60)
    attempt(lab, "drains", "cancel")
    drain.kill()
    return note() if "--disk" in note() else ""
