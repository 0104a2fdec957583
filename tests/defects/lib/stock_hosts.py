"""The whole Debian 12 machines of tests/defects/lib/machines.py, with systemd, AppArmor and NFS.

That module's own set-up no longer works with the example host.toml, so this has another. To be
faster, the control host's two daemons and the client run outside the machines, in their network
namespace. The machine `control-1` is only the NFS server. The package is made of the programs in
GANGWAY_BIN and the files in packaging/, so it needs no cpack. QEMU gets no AppArmor profile, which
is slow to compile, unless STOCK_APPARMOR=1.

The first run builds the machines' disk, and needs mmdebstrap. With STOCK_FLEET=FOLDER a script
uses machines that are up already, and leaves them up.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

sys.path.insert(0, str(Path.cwd() / "tests/defects/lib"))

import machines
from machines import A, ADDRESS, B, BASE, CONTROL, each, host_shell, need

IS_CONTROL = "control" in sys.argv[1:]
SERVER, OUTSIDE = ADDRESS[CONTROL], "10.9.0.254"
PROGRAMS, PACKAGING = (
    Path(os.environ.get("GANGWAY_BIN", "build/bin")).resolve(),
    Path.cwd() / "packaging",
)
LOCAL = rf"""sed -E '/^control-[23]/d; s/, "10\.0\.0\.[23]:[0-9]+"//g; s/10\.0\.0\.1/{OUTSIDE}/; s/^(data_dir.*)/\1\nfailure_timeout = "10s"/'"""


class Fleet(machines.Fleet):
    def up(self):
        machines.build_base()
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
        self.set_up()

    def set_up(self):
        """As docs/setup.md says, with one control host, one replica, and patience."""
        keys = self.outside(
            f"""set -e; ip link set lo up; gangway certs init pki >/dev/null; cd pki
            for each in 'control control-1={OUTSIDE}' 'admin alice' 'host --rack r01 {A}' 'host --rack r02 {B}'; do
              gangway certs issue . --role $each >/dev/null; done
            {LOCAL} {PACKAGING}/examples/client.toml >client.toml
            {LOCAL} {PACKAGING}/examples/control.toml | sed 's/^copies = 2/copies = 1/; s|/var/lib/gangway-control|{self.folder}/control|' >control.toml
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
                {"#" if os.environ.get("STOCK_APPARMOR") else ""} echo 'security_driver = "none"' >>/etc/libvirt/qemu.conf; systemctl restart libvirtd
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

    def run(self, name, text, seconds=300):
        if name == CONTROL and re.match(r"(timeout \d+ )?gangway ", text):
            return self.outside(text, seconds)
        return super().run(name, text, seconds)

    def spawn(self, name, *words):
        # Otherwise the kernel falls back to the HPET, and each look at the clock takes QEMU's lock.
        khz = round(
            500 * float(re.search(r"bogomips\s*: ([\d.]+)", Path("/proc/cpuinfo").read_text())[1])
        )
        faster = f"no_timer_check tsc=reliable tsc_early_khz={khz} init_on_alloc=0"
        words = [str(word).replace("no_timer_check", faster) for word in words]
        super().spawn(name, *(word.replace("max,la57=off,svm=off", "Westmere") for word in words))

    def down(self):
        for name in filter(self.is_on, ("store", "coordinator")):
            os.killpg(self.pid(name), signal.SIGKILL)
        super().down()


def run(case):
    """`case` returns whether the defect shows, and the verdict."""
    given = os.environ.get("STOCK_FLEET")
    fleet = Fleet(given or tempfile.mkdtemp(prefix="stock-", dir=machines.SCRATCH))
    try:
        if not given:
            fleet.up()
        shows, verdict = case(fleet)
        status, last = int(bool(shows)), ("DEFECT: " if shows else "RIGHT: ") + verdict
    except Exception as error:
        traceback.print_exc()
        status, last = 2, "could not set the case up: " + str(error)[-300:].replace("\n", " ")
    finally:
        if not given:
            fleet.down()
    print(last, flush=True)
    sys.exit(status)


def export(fleet, name, folders=("",), options="rw,no_root_squash"):
    """The server gets a file system of its own at /srv/NAME, and exports these folders of it."""
    fleet.sh(
        CONTROL,
        f"""mountpoint -q /srv/{name} && exit; mkdir -p /srv/{name}; mke2fs -qFt ext4 /root/{name}.fs 200M; mount -o loop /root/{name}.fs /srv/{name}
        for each in {" ".join(f"/srv/{name}{folder}" for folder in folders)}; do
          mkdir -p $each; echo "$each 10.9.0.0/24({options},no_subtree_check)" >>/etc/exports; done; exportfs -r""",
    )


def mount(fleet, host, folder, options="defaults"):
    fleet.sh(
        host,
        f"mkdir -p {folder}; mountpoint -q {folder} || mount -t nfs -o {options} {SERVER}:{folder} {folder}",
    )


def move(fleet, name, to, more=""):
    """Returns the command's status, and its last lines."""
    return fleet.run(
        CONTROL,
        f"gangway vm move {name} --to {to} --max-pause 30s {more} | tail -n 6; exit ${{PIPESTATUS[0]}}",
        400,
    )


def unique(name):
    return f"{name}-{os.getpid()}"


def remove(fleet, name):
    each(lambda host: fleet.run(host, f"virsh 'destroy {name}; undefine {name}'", 90), (A, B))
