"""The kernel and the root disk that the corpus's guests share."""

import getpass
import os
import re
import shutil
import subprocess
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROGRAMS = """busybox-static nginx postgresql-15 redis-server openjdk-17-jre-headless libh2-java
    g++ googletest""".split()
MODULES = """virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci
    virtio_blk""".split()
MOUNT_POINTS = "dev proc sys tmp run srv var/lib/nginx var/log/nginx".split()


def run(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, **options).stdout


def make_disk(files, disk, size):
    mke2fs = shutil.which("mke2fs", path=os.environ["PATH"] + ":/usr/sbin:/sbin")
    disk.unlink(missing_ok=True)
    run(mke2fs, "-q", "-t", "ext4", "-b", "4096", "-d", files, disk, size)


class Apt:
    """Downloads and unpacks packages, and changes nothing on this machine."""

    def __init__(self, folder):
        self._folder = folder
        (folder / "archives/partial").mkdir(parents=True, exist_ok=True)
        # An empty status file makes apt fetch every dependency, whatever this machine has.
        self._options = [
            *("-qq", "-oDir::State::status=/dev/null", f"-oDir::Cache={folder}"),
            *("-oDir::Cache::pkgcache=", "-oDir::Cache::srcpkgcache=", "-oDebug::NoLocking=1"),
            f"-oAPT::Sandbox::User={getpass.getuser()}",
        ]
        if not run("apt-cache", *self._options, "search", "-n", "^busybox-static$"):
            (folder / "lists/partial").mkdir(parents=True, exist_ok=True)
            self._options.append(f"-oDir::State::lists={folder}/lists")
            run("apt-get", *self._options, "update")

    def kernel_package(self):
        about = run("apt-cache", *self._options, "show", "linux-image-cloud-amd64", text=True)
        return re.search(r"^Depends: (\S+)", about, re.MULTILINE)[1]

    def unpack(self, package, into):
        run("apt-get", *self._options, "download", package, cwd=self._folder)
        into.mkdir(parents=True, exist_ok=True)
        run("dpkg-deb", "-x", next(self._folder.glob(f"{package}_*.deb")), into)

    def unpack_with_dependencies(self, packages, into):
        only_download = ("-y", "--download-only", "--no-install-recommends")
        run("apt-get", *self._options, "install", *only_download, *packages)
        for package in sorted(self._folder.glob("archives/*.deb")):
            run("dpkg-deb", "-x", package, into)


def _make_initrd(kernel_package, busybox, parts):
    boot = parts / "boot"
    for folder in ("bin", "modules", "root"):
        (boot / folder).mkdir(parents=True, exist_ok=True)
    shutil.copy(busybox, boot / "bin")
    shutil.copy(HERE.parents[1] / "lab/linux/init", boot)
    for number, module in enumerate(MODULES):
        shutil.copy(next(kernel_package.rglob(f"{module}.ko")), boot / f"modules/{number}.ko")
    names = run("find", ".", cwd=boot)
    (parts / "initrd").write_bytes(run(busybox, "cpio", "-o", "-H", "newc", cwd=boot, input=names))


def prepare(parts, data_packages):
    """Makes `kernel`, `initrd`, `root.raw` and `data/PACKAGE` in `parts`."""
    root = parts / "root"
    if not (parts / "initrd").exists():
        apt = Apt(parts / "packages")
        apt.unpack_with_dependencies(PROGRAMS, root)
        for package in data_packages:
            apt.unpack(package, parts / "data" / package)
        apt.unpack(apt.kernel_package(), parts / "kernel-package")
        shutil.copy(next(parts.glob("kernel-package/boot/vmlinuz-*")), parts / "kernel")
        _make_initrd(parts / "kernel-package", root / "bin/busybox", parts)
        shutil.rmtree(parts / "packages")

    for folder in MOUNT_POINTS:
        (root / folder).mkdir(parents=True, exist_ok=True)
    for applet in run(root / "bin/busybox", "--list", text=True).split():
        if not os.path.lexists(root / "bin" / applet):
            (root / "bin" / applet).symlink_to("busybox")
    shutil.copy(HERE / "work", root / "bin")
    (root / "etc/passwd").write_text("root:x:0:0::/:/bin/sh\npostgres:x:100:100::/srv:/bin/sh\n")
    (root / "etc/group").write_text("root:x:0:\npostgres:x:100:\n")
    (root / "etc/hosts").write_text("127.0.0.1 localhost guest\n")
    make_disk(root, parts / "root.raw", "2G")
