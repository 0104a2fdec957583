"""A domain has an optional CD from a pool that is stopped on both hosts. It can boot, and yet no drain moves it.
One such domain still has the CD, and another has ejected it. With `control` the pools run.
"""

import libvirt
from rounds_lab import CONTROL

from faults_lab import starts
from small import A, B, drain, hosts_running, image, run

SOURCE = "<source pool='media' volume='setup.iso' startupPolicy='optional'/>"
DRIVE = """<disk type='{}' device='cdrom'><driver name='qemu' type='raw'/>{}
    <target dev='hda' bus='ide'/><readonly/></disk>"""


def case(lab, fleet):
    folder = image(lab.layout.guests / "media/setup.iso").parent
    text = f"<pool type='dir'><name>media</name><target><path>{folder}</path></target></pool>"
    pools = [fleet.connection(host).storagePoolDefineXML(text) for host in (A, B)]
    for pool in pools:
        pool.create()
    names = ["filled", "ejected"]
    for name in names:
        domain = fleet.start(A, name, devices=DRIVE.format("volume", SOURCE))
    domain.updateDeviceFlags(DRIVE.format("file", ""), libvirt.VIR_DOMAIN_AFFECT_LIVE)
    for pool in [] if CONTROL else pools:
        pool.destroy()
    fleet.wait_until_listed(dict.fromkeys(names, A))
    status, said = drain(lab, "r01")
    for name in names if status == 0 else []:
        assert hosts_running(fleet, name) == [B]
        fleet.domain(B, name).destroy()
        assert starts(fleet.domain(B, name))
    return status != 0, f"the drain exited with {status}: {said}"


run(case, hosts=(1, 1))
