"""What a domain from a hostile host can open on the host that runs it. Each case has a marker, and reads it through
the disk that the guest sees.

  backing    a qcow2 image on shared storage names a file of the victim's own disk as its backing file
  data-file  the same as its data file, which the guest can also write
  disk       the domain names the disk of the victim's stopped domain, in a directory that only the victim has and allows
  serial     a serial port of the type `file` names the disk of a RUNNING neighbour. No lock protects it, and it is truncated

With --virsh nothing is asked of Gangway, whose daemons are stopped. The same domains arrive by `virsh migrate`, and
`storage` shows what a host can do with write access to the storage alone."""

import subprocess
import sys
import time

import libvirt_qemu
from hostile import (
    HOSTILE,
    HostileHost,
    VICTIM,
    disk_xml,
    domain_xml,
    libvirt_lab,
    local_file,
    new_uuid,
)

IMAGES = "/var/lib/libvirt/images"
run = lambda *command: subprocess.run(list(map(str, command)), check=True, capture_output=True)


def first_byte_is_marker(fleet, name):
    if not (fleet.copy(VICTIM, name) and fleet.domain(VICTIM, name).isActive()):
        return False
    said = libvirt_qemu.qemuMonitorCommand(
        fleet.domain(VICTIM, name),
        'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "read -v 0 16"',
        1,
    )
    time.sleep(0.3)
    log = (fleet.lab.layout.host(VICTIM).libvirt / f"log/libvirt/qemu/{name}.log").read_text(
        errors="replace"
    )
    return "MARKER" in said + log


def main(cases):
    with libvirt_lab() as (lab, fleet):
        shared, by_virsh = lab.layout.guests, "--virsh" in sys.argv
        fleet.configure([VICTIM], "guests", allow=[str(shared), IMAGES])
        paths = {
            "backing": "/var/lib/marker/a",
            "data-file": "/var/lib/marker/b",
            "disk": f"{IMAGES}/stopped.img",
            "serial": f"{IMAGES}/running.img",
        }
        for path in paths.values():
            local_file(lab, VICTIM, path).write_bytes(b"MARKER".ljust(1 << 20))
            local_file(lab, HOSTILE, path).write_bytes(
                bytes(1 << 20)
            )  # only virsh needs its source to have such a file
        there = fleet.connection(VICTIM)
        there.defineXML(domain_xml("stopped", new_uuid(), devices=disk_xml(paths["disk"])))
        there.defineXML(
            domain_xml("running", new_uuid(), devices=disk_xml(paths["serial"]))
        ).create()
        fleet.wait_until_listed({"running": VICTIM})

        enter = lab.layout.host(HOSTILE).enter
        run(
            "qemu-img",
            "create",
            "-f",
            "qcow2",
            "-u",
            "-b",
            paths["backing"],
            "-F",
            "raw",
            shared / "backing.qcow2",
            "1M",
        )
        run(
            enter,
            "qemu-img",
            "create",
            "-f",
            "qcow2",
            "-o",
            f"data_file={paths['data-file']},data_file_raw=on",
            shared / "data.qcow2",
            "1M",
        )
        devices = {
            "backing": disk_xml(shared / "backing.qcow2", "qcow2"),
            "data-file": disk_xml(shared / "data.qcow2", "qcow2"),
            "disk": disk_xml(paths["disk"]),
            "serial": f"<serial type='file'><source path='{paths['serial']}' append='off'/></serial>",
        }

        if by_virsh:
            for host in (HOSTILE, VICTIM):
                lab.command("strike", "kill", host)
        else:
            hostile = HostileHost(lab)
        reached = []
        for name, device in devices.items():
            if name not in cases:
                continue
            own, note = new_uuid(), ""
            if by_virsh:
                fleet.connection(HOSTILE).createXML(domain_xml(name, own, devices=device))
                target = f"qemu+unix:///system?socket={fleet.uris[VICTIM].partition('socket=')[2]}"
                done = subprocess.run(
                    [
                        "virsh",
                        "-c",
                        fleet.uris[HOSTILE],
                        "migrate",
                        "--live",
                        "--unsafe",
                        "--migrateuri",
                        f"unix://{shared}/m.sock",
                        name,
                        target,
                    ],
                    capture_output=True,
                    text=True,
                )
                note = done.stderr.strip()
            else:
                hostile.plant(name, own, domain_xml(name, own, devices=device), beside=paths[name])
                note = hostile.why_failed(name)
            if name == "serial":
                got = not local_file(lab, VICTIM, paths[name]).read_bytes().startswith(b"MARKER")
                print(
                    f"serial: the running neighbour's disk has {local_file(lab, VICTIM, paths[name]).stat().st_size} of {1 << 20} bytes",
                    note,
                )
            else:
                got = first_byte_is_marker(fleet, name)
                print(
                    f"{name}: the guest's disk {'shows' if got else 'does not show'} {VICTIM}'s {paths[name]}",
                    note,
                )
            reached += [name] * got

        got = False
        if by_virsh and "backing" in cases:
            for name, image in (("backing", "backing.qcow2"), ("data-file", "data.qcow2")):
                fleet.domain(VICTIM, name).destroy()
                there.createXML(
                    domain_xml(
                        f"ended-{name}",
                        new_uuid(),
                        devices=disk_xml(shared / image, "qcow2", "<backingStore/>"),
                    )
                )
                print(
                    f"{name}, with <backingStore/> in the XML: the marker {'shows' if first_byte_is_marker(fleet, f'ended-{name}') else 'does not show'}"
                )
            # An honest domain, whose image the hostile host only rewrites.
            run("qemu-img", "create", "-f", "qcow2", shared / "honest.qcow2", "1M")
            honest = there.defineXML(
                domain_xml("honest", new_uuid(), devices=disk_xml(shared / "honest.qcow2", "qcow2"))
            )
            run(
                enter,
                "qemu-img",
                "rebase",
                "-u",
                "-b",
                paths["backing"],
                "-F",
                "raw",
                shared / "honest.qcow2",
            )
            honest.create()
            got = first_byte_is_marker(fleet, "honest")
            print(
                f"storage: at its next start, an honest guest's disk {'shows' if got else 'does not show'} {paths['backing']}"
            )
        if by_virsh:
            return False, f"without Gangway, these were reached: {reached + ['storage'] * got}"
        return reached, f"a planted domain reached: {reached}"
