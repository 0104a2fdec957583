"""Whole Debian 12 machines under software emulation, with systemd, AppArmor and NFS as Debian
ships them.

The machine `control-1` is the NFS server, and A and B run domains. They are joined only to each
other. The control host's daemons and the client run outside them, in their network namespace. The
first run builds the machines' disk in GANGWAY_STOCK_BASE (about 3 minutes and 2 GB; it needs
mmdebstrap). Later runs reuse it. The package is made of the programs in GANGWAY_BIN and the files
in packaging/. GANGWAY_STOCK_KERNEL is 6.1 (the default) or 6.12. With NO_RELABEL=1, libvirt is
told to leave the owners of the disks alone. That is a control.
"""

import concurrent.futures
import contextlib
import ctypes
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

TREE = Path(__file__).resolve().parents[3]
SCRATCH = Path(os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp"))
BASE = Path(os.environ.get("GANGWAY_STOCK_BASE", SCRATCH / "gangway-stock-base"))
NO_RELABEL = bool(os.environ.get("NO_RELABEL"))
CONTROL, A, B = "control-1", "r01-h01", "r02-h01"
ADDRESS = {CONTROL: "10.9.0.1", A: "10.9.0.11", B: "10.9.0.21"}
SERVER, OUTSIDE = ADDRESS[CONTROL], "10.9.0.254"
PROGRAMS, PACKAGING = (
    Path(os.environ.get("GANGWAY_BIN", TREE / "build/bin")).resolve(),
    TREE / "packaging",
)
LOCAL = rf"""sed -E '/^control-[23]/d; s/, "10\.0\.0\.[23]:[0-9]+"//g; s/10\.0\.0\.1/{OUTSIDE}/; s/^(data_dir.*)/\1\nfailure_timeout = "10s"/'"""
PACKAGES = (
    "systemd,systemd-sysv,dbus,udev,apparmor,libvirt-daemon-system,libvirt-clients,qemu-system-x86,qemu-utils,ovmf,swtpm,swtpm-tools,"
    "nfs-kernel-server,nfs-common,etcd-server,python3,iproute2,nftables,procps,attr,strace,kmod"
)
LIBRARIES = "libabsl20220623 libfmt9 libipsec-mb1 libjemalloc2 libprotobuf32 libpugixml1v5 libspdlog1.10 libtomlplusplus3"  # the package's
os.environ["PATH"] += ":/usr/sbin:/sbin"

AGENT = """#!/usr/bin/python3
import socketserver, subprocess, tempfile
class Run(socketserver.StreamRequestHandler):
    def handle(self):
        with tempfile.TemporaryFile() as out:
            status = subprocess.call(["bash", "-c", self.rfile.read()], stdin=subprocess.DEVNULL, stdout=out, stderr=out)
            out.seek(0)
            self.wfile.write(b"%d\\n" % status + out.read())
socketserver.ThreadingTCPServer.allow_reuse_address = True
socketserver.ThreadingTCPServer(("", 9000), Run).serve_forever()
"""
INIT = """#!/bin/busybox sh
/bin/busybox --install -s /bin; mkdir -p /dev /proc /new; mount -t devtmpfs dev /dev; mount -t proc proc /proc
for module in /modules/*; do insmod $module; done
until [ -b /dev/vda ]; do sleep 0.1; done
mount -t ext4 /dev/vda /new; echo $name >/new/etc/hostname; echo "$address $name" >>/new/etc/hosts
printf '[Match]\\nName=e*\\n[Network]\\nAddress=%s/24\\nLinkLocalAddressing=no\\n' $address >/new/etc/systemd/network/lan.network
umount /proc /dev; exec switch_root /new /sbin/init
"""
# The guest: twice a second it counts, and writes the count and its number of failed writes to sector 1 of its two disks. It obeys the power button.
GUEST = """.code16
  xor %ax,%ax; mov %ax,%ds; mov %ax,%es; mov %ax,%ss; mov $0x7000,%sp; sti
  movl $0,0x8000; movl $0,0x8004; mov $0x602,%dx; mov $0x100,%ax; out %ax,%dx
lap: mov $9,%cx
1: hlt; loop 1b
  mov $0x600,%dx; in %dx,%ax; test $0x100,%ax; jz 2f; mov $0x604,%dx; mov $0x2000,%ax; out %ax,%dx
2: incl 0x8000; mov $0x80,%dx; call put; mov $0x81,%dx; call put; jmp lap
put: mov $0x0301,%ax; mov $2,%cx; mov $0x8000,%bx; int $0x13; jnc 3f; incl 0x8004
3: ret
.org 510
.word 0xaa55
"""


def host_shell(text, **options):
    return subprocess.run(
        ["bash", "-ec", text], check=True, stdout=subprocess.PIPE, text=True, **options
    ).stdout


def build_base():
    if (BASE / "ready").exists():
        return
    BASE.mkdir(parents=True, exist_ok=True)
    root = BASE / "root"
    for part in ("emulator", "6.1", "6.12"):
        if not (BASE / part).exists():
            host_shell(f"{TREE}/lab/kvm/fetch {BASE} {part}")
    if not root.exists():
        host_shell(
            f"source {TREE}/tools/private-apt.sh; private_apt {BASE}/apt; grep -v backports apt/sources.list >stable.list;"
            f"mmdebstrap --quiet --variant=important --include={PACKAGES} bookworm root stable.list;"
            f'mkdir -p debs; cd debs; apt-get "${{apt_options[@]}}" download {LIBRARIES}',
            cwd=BASE,
        )
    (root / "usr/local/bin/agent").write_text(AGENT)
    (root / "etc/systemd/system/agent.service").write_text(
        "[Unit]\nBefore=libvirtd.service\n[Service]\nExecStart=/usr/bin/python3 /usr/local/bin/agent\n[Install]\nWantedBy=multi-user.target\n"
    )
    (root / "etc/fstab").write_text(
        "/dev/vda / ext4 defaults 0 0\nshare /mnt 9p trans=virtio,ro 0 0\n"
    )
    (root / "etc/hosts").write_text("127.0.0.1 localhost\n")
    (BASE / "guest.s").write_text(GUEST)
    host_shell(
        """: >root/etc/machine-id; rm -f root/var/lib/dbus/machine-id; : >root/etc/resolv.conf; mkdir -p root/lib/modules root/srv/vms
        chroot root systemctl -q enable agent systemd-networkd; chroot root systemctl -q disable etcd nfs-server
        chroot root systemctl -q mask apt-daily.timer apt-daily-upgrade.timer e2scrub_all.timer e2scrub_reap fstrim.timer
        as --32 guest.s -o guest.o; ld -m elf_i386 -Ttext 0x7c00 -e 0x7c00 --oformat binary guest.o -o root/root/guest.bin""",
        cwd=BASE,
    )
    for kernel in ("6.1", "6.12"):
        tree = BASE / "initramfs"
        host_shell(
            f"rm -rf {tree}; mkdir -p {tree}/bin {tree}/modules; cp /bin/busybox {tree}/bin; cp -al {kernel}/lib/modules/* root/lib/modules/",
            cwd=BASE,
        )
        (tree / "init").write_text(INIT), (tree / "init").chmod(0o755)
        (version,) = (BASE / kernel / "lib/modules").iterdir()
        needs = host_shell(
            f"modprobe -d {BASE / kernel} -S {version.name} -Da virtio_pci virtio_blk crc32c_generic ext4 9p 9pnet_virtio"
        )
        for number, file in enumerate(
            dict.fromkeys(
                line.split()[1] for line in needs.splitlines() if line.startswith("insmod")
            )
        ):
            host_shell(f"xz -dcf {file} >{tree}/modules/{number:02}.ko")
        host_shell(f"find . | cpio --quiet -oH newc >../{kernel}/initrd", cwd=tree)
    host_shell(
        "rm -f root.raw; mke2fs -qFt ext4 -d root root.raw 6G; rm -rf root apt initramfs; touch ready",
        cwd=BASE,
    )


def soon(test, seconds, every=1):
    deadline = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < deadline:
        time.sleep(every)
    return result


def need(test, seconds, what):
    if not (result := soon(test, seconds)):
        raise RuntimeError(f"gave up waiting for {what}")
    return result


def each(work, items):
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        return list(pool.map(work, items))


def say(*words):
    print(time.strftime("%T"), *words, flush=True)


class Fleet:
    has_apparmor = True  # for QEMU. Its profile is slow to compile.

    def __init__(self, folder, kernel=None):
        self.folder, self.kernel = Path(folder), kernel or os.environ.get(
            "GANGWAY_STOCK_KERNEL", "6.1"
        )

    def pid(self, name):
        return int((self.folder / f"{name}.pid").read_text())

    def spawn(self, name, *words):
        with open(self.folder / f"{name}.errors", "a") as log:
            process = subprocess.Popen(
                list(map(str, words)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (self.folder / f"{name}.pid").write_text(str(process.pid))

    def is_on(self, name):
        with contextlib.suppress(OSError):
            return str(self.folder) in Path(f"/proc/{self.pid(name)}/cmdline").read_text()
        return False

    def cut_power(self, name):
        if self.is_on(name):
            os.kill(self.pid(name), signal.SIGKILL)
            soon(lambda: not self.is_on(name), 10, 0.1)

    def power_on(self, name):
        number, emulator = int(ADDRESS[name].split(".")[-1]), BASE / "emulator"
        (image,) = (BASE / self.kernel).glob("boot/vmlinuz-*")
        # Otherwise the kernel falls back to the HPET, and each look at the clock takes QEMU's lock.
        bogomips = re.search(r"bogomips\s*: ([\d.]+)", Path("/proc/cpuinfo").read_text())[1]
        clock = f"no_timer_check tsc=reliable tsc_early_khz={round(500 * float(bogomips))}"
        self.spawn(
            name,
            "nsenter",
            "-n",
            "-t",
            self.pid("network"),
            "env",
            f"LD_LIBRARY_PATH={emulator}/usr/lib/x86_64-linux-gnu:{emulator}/lib/x86_64-linux-gnu",
            emulator / "usr/bin/qemu-system-x86_64",
            "-nodefaults",
            "-display",
            "none",
            "-L",
            emulator / "usr/share/qemu",
            "-L",
            emulator / "usr/share/seabios",
            "-accel",
            "tcg,thread=multi,tb-size=512",
            "-cpu",
            "Westmere",
            "-smp",
            2,
            "-m",
            "1G" if name == CONTROL else "1536M",
            "-uuid",
            f"00000000-1111-2222-3333-{number:012}",
            "-kernel",
            image,
            "-initrd",
            BASE / self.kernel / "initrd",
            "-append",
            f"console=ttyS0 mitigations=off {clock} init_on_alloc=0 loglevel=4 name={name} address={ADDRESS[name]}",
            "-chardev",
            f"file,id=c,append=on,path={self.folder}/{name}.console",
            "-serial",
            "chardev:c",
            "-device",
            "virtio-rng-pci",
            "-drive",
            f"file={self.folder}/{name}.qcow2,if=virtio,cache=writeback",
            "-virtfs",
            f"local,mount_tag=share,path={self.folder}/share,security_model=none,readonly=on",
            "-netdev",
            f"tap,id=n,ifname=tap{number},script=no,downscript=no",
            "-device",
            f"virtio-net-pci,netdev=n,romfile=,mac=52:54:00:00:00:{number:02}",
        )

    def run(self, name, text, seconds=300):
        """The exit status and the output. The status is None if the machine did not answer."""
        if name == CONTROL and re.match(r"(timeout \d+ )?gangway ", text):
            return self.outside(text, seconds)

        def connect():
            with open(f"/proc/{self.pid('network')}/ns/net") as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
            return socket.create_connection((ADDRESS[name], 9000), 5)

        try:
            with each(lambda _: connect(), [0])[
                0
            ] as link:  # on a thread of its own, which alone enters the namespace
                link.settimeout(seconds)
                link.sendall(text.encode()), link.shutdown(socket.SHUT_WR)
                status, _, output = link.makefile("rb").read().partition(b"\n")
                return int(status), output.decode(errors="replace").strip()
        except (OSError, ValueError) as error:
            return None, f"({error})"

    def sh(self, name, text, seconds=300):
        status, output = self.run(name, "set -e\n" + text, seconds)
        if status != 0:
            raise RuntimeError(f"{name}: {text}: status {status}: {output}")
        return output

    def wait_for_boot(self, name):
        need(
            lambda: self.run(name, "systemctl is-system-running --wait; true")[0] == 0,
            400,
            f"{name} to boot",
        )

    def up(self):
        build_base()
        shutil.copytree(BASE / "debs", self.folder / "share")
        host_shell(
            f"""p={PACKAGING}; mkdir tree; cd tree
            mkdir -p DEBIAN usr/bin usr/lib/systemd/system usr/lib/sysusers.d usr/share/gangway etc/gangway
            for each in gangway gangwayd; do strip -o usr/bin/$each {PROGRAMS}/$each; done
            cp $p/systemd/* usr/lib/systemd/system; cp $p/gangway.sysusers usr/lib/sysusers.d/gangway.conf
            cp $p/examples/* usr/share/gangway; cp $p/debian/p* DEBIAN; chmod -R go+rX .
            printf 'Package: gangway\\nVersion: 0\\nArchitecture: amd64\\nMaintainer: none\\nDescription: test\\n' >DEBIAN/control
            cd ..; dpkg-deb -Znone -b tree share/gangway.deb; rm -r tree""",
            cwd=self.folder,
        )
        self.spawn("network", "unshare", "-n", "bash", "-c", f"exec -a {self.folder} sleep 7200")
        need(
            lambda: os.readlink(f"/proc/{self.pid('network')}/ns/net")
            != os.readlink("/proc/self/ns/net"),
            5,
            "the namespace",
        )
        taps = "".join(
            f"ip tuntap add tap{n} mode tap; ip link set tap{n} master lan up;" for n in (1, 11, 21)
        )
        self.outside(
            f"ip link add lan type bridge; ip address add {OUTSIDE}/24 dev lan; ip link set lan up; {taps}"
        )
        for name in ADDRESS:
            host_shell(
                f"qemu-img create -qf qcow2 -F raw -b {BASE}/root.raw {self.folder}/{name}.qcow2"
            )
            self.power_on(name)
        each(self.wait_for_boot, ADDRESS)
        each(lambda name: self.sh(name, "dpkg -i /mnt/*.deb"), (A, B))
        self.sh(
            CONTROL,
            """printf '[nfsd]\\ngrace-time=10\\n' >/etc/nfs.conf.d/short.conf
            echo '/srv/vms 10.9.0.0/24(rw,no_root_squash,no_subtree_check)' >/etc/exports; systemctl enable -q --now nfs-server""",
        )
        fstab = f"echo '{SERVER}:/srv/vms /srv/vms nfs nofail 0 0' >>/etc/fstab"
        each(lambda name: self.sh(name, f"{fstab}; mount /srv/vms"), (A, B))
        self.set_up()

    def set_up(self):
        """As docs/setup.md says, with one control host, one replica, and patience."""
        keys = self.outside(
            f"""set -e; ip link set lo up; gangway certs init pki >/dev/null; cd pki
            for each in 'control control-1={OUTSIDE}' 'admin alice' 'host --rack r01 {A}' 'host --rack r02 {B}'; do
              gangway certs issue . --role $each >/dev/null; done
            {LOCAL} {PACKAGING}/examples/client.toml >client.toml
            {LOCAL} {PACKAGING}/examples/control.toml | sed 's/edit-me/outside/; s/^copies = 2/copies = 1/; s|/var/lib/gangway-control|{self.folder}/control|' >control.toml
            mkdir ../control; tar -c ca.pem revoked.pem r0* | base64 -w0"""
        )[1]
        for name, words in (("store", ["store"]), ("coordinator", [])):
            own_run = [
                "unshare",
                "-m",
                "sh",
                "-c",
                'mount -t tmpfs run /run && mkdir /run/gangway-store && exec "$@"',
                "-",
            ]
            self.spawn(
                name,
                "nsenter",
                "-n",
                "-t",
                self.pid("network"),
                *own_run,
                PROGRAMS / "gangwayd",
                *words,
                "--config",
                self.folder / "pki/control.toml",
            )

        def set_up_host(name):
            self.sh(
                name,
                f"""cd /etc/gangway; echo {keys} | base64 -d | tar -x; mv {name}.pem host.pem; mv {name}.key host.key; rm r0*
                {LOCAL} /usr/share/gangway/host.toml | sed 's/10.1.0.1/{ADDRESS[name]}/; s/160GiB/1GiB/' >host.toml
                {"#" * self.has_apparmor} echo 'security_driver = "none"' >>/etc/libvirt/qemu.conf; systemctl restart libvirtd
                gangwayd --config host.toml --check; systemctl enable -q --now gangwayd
                until test -e /etc/libvirt/hooks/qemu.d/gangway-move; do sleep 1; done; virsh capabilities >/dev/null; sync""",
            )

        each(set_up_host, (A, B))
        need(lambda: "2 of 2 live" in self.outside("gangway status")[1], 120, "the hosts")

    def outside(self, text, seconds=300):
        settings = {
            "PATH": f"{PROGRAMS}:{os.environ['PATH']}",
            "GANGWAY_CONFIG": f"{self.folder}/pki/client.toml",
        }
        words = [
            "nsenter",
            "-n",
            "-t",
            str(self.pid("network")),
            "timeout",
            str(seconds),
            "bash",
            "-c",
            text,
        ]
        done = subprocess.run(
            words,
            cwd=self.folder,
            env=os.environ | settings,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        return done.returncode, done.stdout.strip()

    def down(self):
        for name in filter(self.is_on, ("store", "coordinator")):
            os.killpg(self.pid(name), signal.SIGKILL)
        for name in (*ADDRESS, "network"):
            self.cut_power(name)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)

    def define(self, host, name, autostart=False, more="", folder="/srv/vms"):
        self.sh(
            CONTROL,
            f"""cd {folder}; cp /root/guest.bin {name}.raw; truncate -s 8M {name}.raw; qemu-img create -qf qcow2 {name}.qcow2 8M; chmod 600 {name}.*"""
            + f"; chown libvirt-qemu: {name}.*" * NO_RELABEL,
        )
        label = "<seclabel model='dac' relabel='no'/>" * NO_RELABEL
        disks = "".join(
            f"<disk type='file'><driver name='qemu' type='{kind}' cache='none'/><source file='{folder}/{name}.{kind}'>{label}</source><target dev='{dev}'/><boot order='{order}'/></disk>"
            for kind, dev, order in (("raw", "vda", 1), ("qcow2", "vdb", 2))
        )
        self.sh(
            host,
            f"""cat >/root/{name}.xml <<'END'\n<domain type='qemu'><name>{name}</name><memory unit='MiB'>64</memory><os><type arch='x86_64' machine='pc'>hvm</type></os>
            <features><acpi/></features><devices>{disks}{more}<controller type='usb' model='none'/><memballoon model='none'/></devices></domain>\nEND
            virsh define /root/{name}.xml"""
            + f"; virsh autostart {name}" * autostart
            + "; sync",
        )

    def start(self, host, name, **options):
        self.define(host, name, **options)
        self.sh(host, f"virsh start {name}")
        need(lambda: self.writes(name, options.get("folder", "/srv/vms")), 180, f"{name} to write")
        need(lambda: self.listed(name) == (host, "running"), 60, f"{name} to be listed")

    def count(self, name, folder="/srv/vms"):
        """The guest's count, and its number of failed writes, as the NFS server has them."""
        return tuple(
            map(int, self.sh(CONTROL, f"od -An -j512 -N8 -tu4 {folder}/{name}.raw").split())
        )

    def writes(self, name, folder="/srv/vms"):
        before = self.count(name, folder)
        return soon(lambda: self.count(name, folder) != before, 6)

    def owners(self, name):
        return self.sh(CONTROL, f"cd /srv/vms; stat -c '%n %U:%G %a' {name}.*").replace("\n", ", ")

    def record(self, name):
        status, output = self.run(CONTROL, "gangway vm list --json 2>/dev/null")
        found = json.loads(output) if status == 0 else {}
        return next(
            (
                vm
                for vm in (found if isinstance(found, list) else found.get("vms", []))
                if vm["name"] == name
            ),
            {},
        )

    def listed(self, name):
        record = self.record(name)
        return record.get("host"), record.get("state")

    def state(self, host, name):
        status, output = self.run(host, f"virsh domstate --reason {name}", 30)
        return output if status == 0 else "absent" if "failed to get domain" in output else output

    def log(self, host, lines=20, unit="gangwayd"):
        return self.run(host, f"journalctl -o cat --no-pager -n {lines} -u {unit} | cut -c1-420")[1]


def run(case, kind=Fleet):
    """`case` returns whether the defect shows, and the verdict. With STOCK_FLEET=FOLDER it uses
    machines that are up already, and leaves them up."""
    given = os.environ.get("STOCK_FLEET")
    fleet = kind(given or tempfile.mkdtemp(prefix="stock-", dir=SCRATCH))
    try:
        if not given:
            fleet.up()
        shows, verdict = case(fleet)
        print("DEFECT:" if shows else "RIGHT:", verdict)
        status = int(bool(shows))
    except Exception as error:
        traceback.print_exc()
        print("could not set the case up:", str(error)[-200:].replace("\n", " "))
        status = 2
    finally:
        if not given:
            fleet.down()
    sys.exit(status)
