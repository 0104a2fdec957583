"""Debian 12, as its packages install it, boots from a local disk and moves while it writes."""

import shutil
import subprocess
from pathlib import Path

import pytest
from domains import xml
from harness import needs_root, wait_for
from local_files import DESTINATION, IMAGES, MIB, SOURCE, LocalFleet, drive
from virt import move_files

pytestmark = [
    needs_root,
    pytest.mark.long,
    pytest.mark.slow,
    pytest.mark.skipif(not shutil.which("mmdebstrap"), reason="it needs mmdebstrap"),
]

TREE = Path(__file__).resolve().parents[2]
# Each lap adds a folder of files with their checksums, and removes and trims an older one. The
# number of a lap is on the second disk once that lap is synced.
WORK = """#!/bin/sh -e
for lap in $(seq 1000000); do
  mkdir /srv/$lap; cd /srv/$lap
  head -c 2M /dev/urandom | split -b 50k
  md5sum x* >sums
  rm -rf /srv/$((lap - 20)); sync
  [ $((lap % 10)) != 0 ] || fstrim /
  echo $lap | dd of=/dev/vdb conv=fsync status=none
done
"""
UNIT = "[Service]\nExecStart=/usr/local/bin/work\n[Install]\nWantedBy=multi-user.target\n"


def shell(folder, script):
    subprocess.run(["bash", "-ec", script], cwd=folder, check=True)


def install_debian(folder, image):
    shell(
        folder,
        f"""source {TREE}/tools/private-apt.sh; private_apt $PWD/apt
        grep -v backports apt/sources.list >stable.list
        mmdebstrap --quiet --variant=important --include=linux-image-cloud-amd64,dbus \
            bookworm root stable.list""",
    )
    (folder / "root/usr/local/bin/work").write_text(WORK)
    (folder / "root/etc/systemd/system/work.service").write_text(UNIT)
    (folder / "root/etc/fstab").write_text("/dev/vda / ext4 errors=remount-ro 0 1\n")
    shell(
        folder,
        f"""chmod +x root/usr/local/bin/work; systemctl -q --root root enable work
        cp -L root/vmlinuz root/initrd.img .
        mke2fs -qFt ext4 -d root {image} 2G; rm -rf root apt""",
    )


def test_it_moves_there_and_back_and_its_file_system_is_clean(lab):
    fleet = LocalFleet(lab)
    (shared := lab.layout.guests).mkdir(exist_ok=True)
    install_debian(shared, fleet.images(SOURCE) / "debian.raw")
    create = ["qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", IMAGES / "debian.raw"]
    fleet.tool(SOURCE, *create, IMAGES / "db.qcow2")
    fleet.raw("laps.raw", MIB, ())
    drives = drive("db.qcow2", form="qcow2") + drive("laps.raw", "vdb")
    boot = f"""<kernel>{shared}/vmlinuz</kernel><initrd>{shared}/initrd.img</initrd>
        <cmdline>root=/dev/vda ro</cmdline></os>"""
    text = xml("db", devices=drives.replace("<driver ", "<driver cache='none' discard='unmap' "))
    fleet.connection(SOURCE).defineXML(
        text.replace(">32<", ">384<").replace("</os>", boot)
    ).create()
    fleet.wait_until_listed({"db": SOURCE})

    def laps(host):
        read = ["dd", f"if={fleet.images(host)}/laps.raw", "iflag=direct", "bs=4k", "count=1"]
        return int(subprocess.run(read, capture_output=True).stdout.strip(b"\0") or 0)

    wait_for(lambda: laps(SOURCE) > 0, 600)
    for source, destination in (SOURCE, DESTINATION), (DESTINATION, SOURCE):
        lab.gangway("uncordon", destination[:3])
        print(lab.gangway("drain", source[:3], "--max-pause", "5s").stdout)
        wait_for(lambda: not move_files(lab))
        arrived_after = laps(destination)
        wait_for(lambda: laps(destination) > arrived_after + 3)
        assert "a broken promise" not in fleet.log(source)
    domain = fleet.domain(SOURCE, "db")
    domain.shutdown()
    wait_for(lambda: not domain.isActive(), 300)

    last = laps(SOURCE)
    fleet.tool(SOURCE, "qemu-img", "check", IMAGES / "db.qcow2")
    fleet.tool(SOURCE, "qemu-img", "convert", IMAGES / "db.qcow2", shared / "flat.raw")
    shell(shared, "e2fsck -fn flat.raw; mkdir root; debugfs -R 'rdump / root' flat.raw")
    for lap in range(max(last - 18, 1), last + 1):
        shell(shared / f"root/srv/{lap}", "md5sum --quiet -c sums")
    shell(shared / "root", "cat var/lib/dpkg/info/*.md5sums | md5sum --quiet -c")
