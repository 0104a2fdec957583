"""The whole machines of machines.py, for cases that make exports and mounts of their own.

QEMU gets no AppArmor profile, unless STOCK_APPARMOR=1.
"""

import os
import sys

import machines
from machines import A, B, CONTROL, SERVER, each

IS_CONTROL = "control" in sys.argv[1:]


class Fleet(machines.Fleet):
    has_apparmor = bool(os.environ.get("STOCK_APPARMOR"))


def run(case):
    machines.run(case, Fleet)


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
