"""Each host has its own copy of a CD image, such as a seed for cloud-init. In the first round of a move the
CD is ejected, its image is written anew at the source, and it is inserted again. The guest reboots, and reads the
new content. After the drain it must still do so: the move must be refused, since the copies differ.

With `control`, that is done just before the drain. Another argument: `libvirt11`."""


import time

import libvirt
from rounds_lab import CONTROL as IS_CONTROL

from disk_jobs import disk_xml
from harness import wait_for
from small import A, B, hosts_running, image, run, start_drain, var_lib
from tiny import moves

PATH = "/var/lib/seeds/web.iso"
# A boot sector. It fills 27 MiB with random numbers, so that the first round takes 11 s at the cap. Then
# it reads the CD's first sector to 0x8000 again and again, and counts that at 0x500.
CODE = bytes.fromhex(
    "fa31c08ed80f0116707c0f20c0400f22c0bb08008ee3480f22c066bf000010006669c00d66190066055ff36e3c66c1c0"
    "0d64676689076683c7046681ff0000c00172ddfbf4be587cc6440201b442b2e0cd13ff060005ebeb1000010000800000"
    "0000000000000000ffff00000093cf000f00607c0000"
)


def drive(source):
    return f"""<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>{source}
        <target dev='hdc' bus='ide'/><readonly/></disk>"""


def seen_by(domain):
    peek = lambda at, size: domain.memoryPeek(at, size, libvirt.VIR_MEMORY_PHYSICAL)
    for _ in range(5):
        before = peek(0x500, 2)
        wait_for(lambda: peek(0x500, 2) != before)
    return peek(0x8000, 3).decode()


def case(lab, fleet):
    fleet.configure(list(fleet.uris), "guests", allow=["/var/lib/seeds", str(lab.layout.guests)])
    copies = {host: image(var_lib(lab, host) / "seeds/web.iso", b"old") for host in fleet.uris}
    boot = image(lab.layout.guests / "boot.img", CODE.ljust(510, b"\0") + b"\x55\xaa")
    loaded = drive(f"<source file='{PATH}'/>")
    domain = fleet.start(A, "web", devices=disk_xml(boot, more="<boot order='1'/>") + loaded)
    fleet.wait_until_listed({"web": A})
    wait_for(lambda: seen_by(domain) == "old", 20)

    def renew():
        flags = libvirt.VIR_DOMAIN_AFFECT_LIVE | libvirt.VIR_DOMAIN_DEVICE_MODIFY_FORCE
        domain.updateDeviceFlags(drive(""), flags)
        image(copies[A], b"new")
        domain.updateDeviceFlags(loaded, flags)
        domain.reset()
        wait_for(lambda: seen_by(domain) == "new", 20)

    if IS_CONTROL:
        renew()
    drain = start_drain(lab, "r01", "--cap", "20Mbps")
    if not IS_CONTROL:
        arriving = [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_MIGRATION]
        wait_for(lambda: fleet.copy(B, "web") and fleet.domain(B, "web").state() == arriving)
        time.sleep(2)  # nothing shows when the two copies have been compared
        renew()
    wait_for(lambda: drain.poll() is not None or "aborted: " in fleet.log(A))
    print("the drain:", drain.poll(), [move["reason"] or move["outcome"] for move in moves(lab)])
    (host,) = wait_for(lambda: hosts_running(fleet, "web"))
    seen = seen_by(fleet.domain(host, "web"))
    return seen != "new", f"the guest read 'new' from its CD, and on {host} it reads {seen!r}"


run(case, hosts=(1, 1))
