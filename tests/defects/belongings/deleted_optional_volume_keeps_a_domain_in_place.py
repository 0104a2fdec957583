"""A domain's definition has an optional CD from a pool. That has been ejected from the running domain, and
deleted. The domain can boot, and yet no drain moves it. With `control` the volume is kept.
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
    pools = [fleet.connection(host).storagePoolCreateXML(text) for host in (A, B)]
    domain = fleet.start(A, "web", devices=DRIVE.format("volume", SOURCE))
    domain.updateDeviceFlags(DRIVE.format("file", ""), libvirt.VIR_DOMAIN_AFFECT_LIVE)
    if not CONTROL:
        pools[0].storageVolLookupByName("setup.iso").delete()
        pools[1].refresh()
    fleet.wait_until_listed({"web": A})
    status, said = drain(lab, "r01")
    if hosts_running(fleet, "web") == [B]:
        fleet.domain(B, "web").destroy()
        assert starts(fleet.domain(B, "web"))
    return status != 0, f"the drain exited with {status}: {said}"


run(case, hosts=(1, 1))
