"""virsh commands that are given in the last rounds of a move wait for libvirt's job. Gangway stops
the source's copy, and undefines it only later. In between, those commands run against the
stopped definition, and report success. A backup tool's snapshot so succeeds, while the guest
goes on writing to the image that the tool takes for frozen. The source keeps a definition whose
disk is the false overlay.
"""

# Open: expected to fail until this defect is fixed.

import threading
import time

import libvirt
from domains import disk
from harness import wait_for
from small import A, end_of, image, in_last_rounds, patient, run, with_breakpoints

SNAPSHOT = "<domainsnapshot><disks><disk name='vda' snapshot='external'><source file='{}'/></disk></disks></domainsnapshot>"


def case(lab, fleet):
    patient(lab, fleet)
    overlay = lab.layout.guests / "overlay.qcow2"
    commands = {
        "snapshot": (
            lambda d: d.snapshotCreateXML(
                SNAPSHOT.format(overlay), libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
            ),
            lambda d: overlay.name in d.XMLDesc(),
        ),
        "autostart-off": (lambda d: d.setAutostart(False), lambda d: not d.autostart()),
        "undefine": (lambda d: d.undefine(), lambda d: not d.isPersistent()),
    }
    lost = []
    for name, (command, has_effect) in commands.items():
        with_breakpoints(lab, name)
        fleet.start(A, name, devices=disk(image(lab.layout.guests / f"{name}.img")), autostart=True)
        wait_for(lambda: fleet.running().get(name) == A)
        answer = []

        def give():
            try:
                command(libvirt.open(fleet.uris[A]).lookupByName(name))
                answer.append("success")
            except libvirt.libvirtError as error:
                answer.append(str(error))

        thread = threading.Thread(target=give)
        with in_last_rounds(lab, fleet, name, "r01") as process:
            thread.start()
            time.sleep(2)
        status, _ = end_of(lab, process)
        thread.join(60), time.sleep(2)
        effect = has_effect(fleet.domain(fleet.running()[name], name))
        print(
            f"{name}: virsh says {answer}; it holds for the guest: {effect}; drain's status {status}; {fleet.copies(name)}"
        )
        if answer == ["success"] and not effect:
            lost.append(name)
        lab.gangway("uncordon", "r01")
    return lost, f"these reported success, and did not reach the guest: {lost}"


run(case)
