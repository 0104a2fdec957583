"""One host's own libvirtd, which needs no systemd and shares nothing with this machine's.

The host's programs are started through its `enter` script. That script gives them the host's name,
and its own /etc/libvirt, /run and /var folders. So its gangwayd finds libvirt where a real one does.
"""

import os
import shlex
import shutil
import socket
import stat
import subprocess
import time
import uuid
from pathlib import Path

from . import cgroups, disks, linux
from .errors import LabError
from .layout import guest_parts

QEMU_USER_ID = 64055  # Debian's for libvirt-qemu
IMAGES = Path("/var/lib/libvirt/images")
_TIMEOUT = 300  # seconds, for libvirtd to answer on a loaded machine
# An overlay must hide these, for modules of two versions do not mix.
_MODULE_FOLDERS = ("lib/x86_64-linux-gnu/libvirt", "lib/x86_64-linux-gnu/qemu")
# Before those of tools/gather-runtime, which has this machine's libvirt among them.
_LIBRARIES_FIRST = (
    "export LD_LIBRARY_PATH=/usr/lib/x86_64-linux-gnu${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}\n"
)
_CAPABILITIES = "cache/libvirt/qemu/capabilities"

_LIBVIRTD_CONF = """\
host_uuid = "{uuid}"
auth_unix_ro = "none"
auth_unix_rw = "none"
unix_sock_rw_perms = "0700"
log_outputs = "2:stderr"
log_filters = "3:*"
"""
_QEMU_CONF = """\
user = "{user}"
group = "{user}"
security_driver = "none"
dynamic_ownership = {ownership:d}
remember_owner = {ownership:d}
cgroup_controllers = []
namespaces = []
stdio_handler = "file"
max_core = 0
"""
TLS_PORT = 7414
PKI = "/etc/libvirt/pki"
_LIBVIRTD_TLS = f"""\
tls_port = "{TLS_PORT}"
ca_file = "{PKI}/cacert.pem"
cert_file = "{PKI}/clientcert.pem"
key_file = "{PKI}/clientkey.pem"
"""
_QEMU_TLS = f"""\
default_tls_x509_cert_dir = "{PKI}"
migration_port_min = 7500
migration_port_max = 7563
"""


def check_available(settings):
    usr = Path(settings.overlay or "/usr")
    if not (usr / "sbin/libvirtd").exists() or not (usr / "bin/virsh").exists():
        raise LabError("this scenario has libvirt hosts; run `tools/install-packages qemu` first")


def others_can_reach(folder):
    return all(each.stat().st_mode & stat.S_IXOTH for each in (folder, *folder.parents))


def host_of(pid):
    """The host whose `enter` script the process or an ancestor went through, or None."""
    try:
        return Path(f"/proc/{pid}/root/var/cache/lab-host").read_text()
    except OSError:
        return None


def virsh(files, *arguments):
    """The host's own virsh, on the host that has these files."""
    return linux.tool(files.enter, "virsh", "--quiet", "--connect", "qemu:///system", *arguments)


class LibvirtHost:
    def __init__(self, layout, name, settings, site, cores=None, disk=None, images=None):
        """Its domains run in the network namespace `site`.

        `disk` is its system disk, if any, and `images` the disk that it has at IMAGES.
        """
        self.disks = [each for each in (disk, images) if each]
        self.disk = disk
        self._images = images and layout.images_disk(name).data_dir
        self.name = name
        self._layout = layout
        self.files = layout.host(name)
        self.uri = self.files.libvirt_uri()
        self._settings = settings
        self._certificates = layout.certificates
        self.site = site
        self._cores = cores or os.sched_getaffinity(0)
        self._daemon = None
        self._shared_cache = guest_parts() / "libvirt-capabilities" / settings.label()
        self._write_configuration(layout)
        self._write_enter_script()

    def _write_configuration(self, layout):
        root, user = self.files.libvirt, self._settings.user
        for folder in ("etc", "lib") if self.disk else ():
            on_disk = layout.system_disk(self.name).data_dir / folder
            on_disk.mkdir()
            root.mkdir(exist_ok=True)
            (root / folder).symlink_to(on_disk)
        for folder in ("etc", "mount-points/libvirt", "lib", "log", _CAPABILITIES):
            (root / folder).mkdir(parents=True, exist_ok=True)
        if self._images:
            (root / IMAGES.relative_to("/var")).mkdir(parents=True)
        self.files.libvirt_run.mkdir(exist_ok=True)
        host_uuid = uuid.uuid5(uuid.NAMESPACE_DNS, self.name)
        tls = self._settings.tls
        libvirtd_conf = _LIBVIRTD_CONF.format(uuid=host_uuid) + _LIBVIRTD_TLS * tls
        (root / "etc/libvirtd.conf").write_text(libvirtd_conf)
        qemu_conf = _QEMU_CONF.format(user=user, ownership=self._settings.ownership)
        (root / "etc/qemu.conf").write_text(qemu_conf + _QEMU_TLS * tls)
        for folder in ("etc", "cache"):  # the second can be read after its disks have stopped
            (root / folder / "lab-host").write_text(self.name)
        (root / "etc/lab-guests").unlink(missing_ok=True)
        (root / "etc/lab-guests").symlink_to(layout.guests)  # for lab/linux/qemu_probe.cc
        ids = {
            "passwd": f"{QEMU_USER_ID}:{QEMU_USER_ID}::/:/bin/false",
            "group": f"{QEMU_USER_ID}:",
        }
        for file, entry in ids.items():
            (root / file).write_text(f"libvirt-qemu:x:{entry}\n" + Path("/etc", file).read_text())
        (root / "hosts").write_text(f"127.0.0.1 localhost\n127.0.1.1 {self.name}\n")

    def _write_enter_script(self):
        root = self.files.libvirt
        binds = {self.files.libvirt_run: "/run", root / "etc": "/etc/libvirt"}
        binds |= {root / name: f"/etc/{name}" for name in ("passwd", "group", "hosts")}
        binds |= {root / name: f"/var/{name}" for name in ("lib", "log", "cache")}
        binds |= {self._images: IMAGES} if self._images else {}
        steps = [["hostname", self.name]]
        if overlay := self._settings.overlay:
            for top, folder in ((overlay, "/usr"), (root / "mount-points", "/etc")):
                steps.append(
                    ["mount", "-nt", "overlay", "-o", f"lowerdir={top}:{folder}", "lab", folder]
                )
            binds |= {Path(overlay, folder): f"/usr/{folder}" for folder in _MODULE_FOLDERS}
            # Each overlay is another device, but libvirtd and gangwayd must see the same files.
            if (firmware := Path(overlay, "share/OVMF")).exists():
                binds[firmware] = "/usr/share/OVMF"
        steps += [["mount", "-n", "--bind", *map(str, bind)] for bind in binds.items()]
        if Path("/dev/kvm").exists():
            steps.append(["mount", "-nro", "bind", str(self._make_kvm_device()), "/dev/kvm"])
        self.files.enter.write_text(
            "#!/usr/bin/env -S unshare --mount --uts sh -e\n"
            + "".join(f"{shlex.join(step)}\n" for step in steps)
            + "mount -nt sysfs sysfs /sys 2>/dev/null || true  # fails if it is this network's\n"
            + "mount -nt tmpfs cgroups /sys/fs/cgroup\n"
            + _LIBRARIES_FIRST * bool(overlay)
            + 'exec "$@"\n'
        )
        self.files.enter.chmod(0o755)

    def _make_kvm_device(self):
        """One that QEMU's user can open, or one that nobody can. Otherwise libvirt distrusts what it
        knows of QEMU, and probes it again at each call."""
        device = self.files.libvirt / "kvm"
        device.unlink(missing_ok=True)
        if self._settings.type == "kvm":
            os.mknod(device, stat.S_IFCHR | 0o600, os.stat("/dev/kvm").st_rdev)
            os.chown(device, QEMU_USER_ID, QEMU_USER_ID)
        else:
            device.touch(0o600)
        return device

    def pid(self):
        """None if libvirtd is not running."""
        return self._daemon.pid if self._daemon and self._daemon.poll() is None else None

    def start(self):
        """Does nothing if libvirtd runs. Returns before it answers."""
        if self.pid():
            return
        if self._shared_cache.exists():
            shutil.copytree(
                self._shared_cache, self.files.libvirt / _CAPABILITIES, dirs_exist_ok=True
            )
        # libvirtd passes LD_PRELOAD on, so the domains' definitions name the stock QEMU.
        probe = guest_parts() / "libqemu_probe.so"
        like_nfs = f":{guest_parts() / 'liblike_nfs.so'}" * self._settings.ownership
        preload = [f"LD_PRELOAD={probe}{like_nfs}"] if probe.exists() else []
        command = [self.files.enter, "env", *preload, "/usr/sbin/libvirtd"]
        if self._settings.tls:
            self._install_certificates()
            command.append("--listen")
        with open(self.files.libvirtd_log, "ab") as log:
            with self.site.entered(), linux.confined_to(self._cores):
                self._daemon = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/"
                )
        cgroups.confine_domains(self._layout, self._daemon.pid, self._cores)

    def _install_certificates(self):
        """Gangway's own, under the names at which libvirt and QEMU look."""
        names = {
            "ca.pem": ("cacert", "ca-cert"),
            f"{self.name}.pem": ("clientcert", "client-cert", "server-cert"),
            f"{self.name}.key": ("clientkey", "client-key", "server-key"),
        }
        (self.files.libvirt / "etc/pki").mkdir(exist_ok=True)
        # Or QEMU spends many seconds of each migration on making its own.
        group = "openssl genpkey -genparam -algorithm DH -pkeyopt group:ffdhe2048".split()
        (self.files.libvirt / "etc/pki/dh-params.pem").write_text(linux.tool(*group))
        for source, copies in names.items():
            for copy in (self.files.libvirt / f"etc/pki/{name}.pem" for name in copies):
                shutil.copy(self._certificates / source, copy)
                os.chown(copy, QEMU_USER_ID, QEMU_USER_ID)

    def wait_until_ready(self):
        deadline = time.monotonic() + _TIMEOUT
        while True:
            with socket.socket(socket.AF_UNIX) as connection:
                if connection.connect_ex(self.uri.partition("socket=")[2]) == 0:
                    break
            if not self.pid() or time.monotonic() > deadline:
                raise LabError(f"libvirtd did not start; see {self.files.libvirtd_log}")
            time.sleep(0.02)
        self.virsh("capabilities")

    def share_capabilities(self):
        """Saves later hosts and labs the 8 s that libvirt takes to probe QEMU."""
        try:
            self._shared_cache.mkdir(parents=True, exist_ok=True)
            for file in (self.files.libvirt / _CAPABILITIES).glob("*.xml"):
                partial = self._shared_cache.with_name(f"partial-{os.getpid()}")
                shutil.copyfile(file, partial)
                partial.replace(self._shared_cache / file.name)
        except OSError:  # the folder may be read-only
            pass

    def virsh(self, *arguments):
        return virsh(self.files, *arguments)

    def definition_of(self, name):
        """What its disk has of that domain, even while the host is off. None if nothing."""
        folder = self.files.libvirt / "etc/qemu"
        if not (folder / f"{name}.xml").exists():
            return None
        return {"autostart": (folder / "autostart" / f"{name}.xml").is_symlink()}

    def forget_memory(self):
        """After a loss of power."""
        disks.empty(self.files.libvirt_run)


def start_all(hosts):
    for first in hosts[:1]:
        first.start()
        first.wait_until_ready()
        first.share_capabilities()
    linux.in_parallel(lambda host: (host.start(), host.wait_until_ready()), hosts[1:])
