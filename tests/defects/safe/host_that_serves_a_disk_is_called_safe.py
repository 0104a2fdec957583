"""A domain's own host serves its disk over NBD, and the XML names that host by its name, not as
"localhost". docs/libvirt.md says that such a domain cannot move. The drain moves it, and calls the
host safe to switch off. Once it is off, the guest has no disk.

With `address` the XML has the host's address. In the control it has "localhost", and the domain stays.
"""


import atexit
import subprocess
import sys


import libvirt_qemu
from common import attempt
from harness import wait_for
from small import A, B, hosts_running, image, run, var_lib
from virt import libvirtd_of

DISK = """<disk type='network'><driver name='qemu' type='raw' cache='none'/><target dev='vda' bus='virtio'/>
    <source protocol='nbd' name='web'><host name='{}' port='10809'/></source></disk>"""
READ = 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "aio_read -q 0 512"'


def can_read(domain):
    import time

    before = domain.blockStats("vda")[0]
    libvirt_qemu.qemuMonitorCommand(domain, READ, 1)
    time.sleep(2)
    return domain.blockStats("vda")[0] > before


def case(lab, fleet):
    address = lab.hosts()[A]["address"].partition(":")[0]
    network = lambda host: ["nsenter", "--net", "--target", str(libvirtd_of(lab, host))]
    ip = lambda host, words: subprocess.check_call([*network(host), "ip", *words.split()])
    # The lab gives each host's domains a network of their own. On a real host they have the host's.
    ip(A, f"link add lan type veth peer name lan netns {libvirtd_of(lab, B)}")
    for host, own in (A, address), (B, lab.hosts()[B]["address"].partition(":")[0]):
        for words in f"address add {own}/8 dev lan", "link set lan up", "link set lo up":
            ip(host, words)
    with open(lab.layout.host(B).libvirt / "hosts", "a") as names:
        names.write(f"{address} {A}\n")
    local = image(var_lib(lab, A) / "web.raw", b"the guest's data")
    server = subprocess.Popen([*network(A), "qemu-nbd", "-te4", "-fraw", "-xweb", local])
    atexit.register(server.kill)
    wait_for(lambda: b":10809" in subprocess.check_output([*network(A), "ss", "-ltn"]))
    name = "localhost" if "control" in sys.argv else address if "address" in sys.argv else A
    fleet.start(A, "web", devices=DISK.format(name))
    fleet.wait_until_listed({"web": A})
    fleet.configure([A, B], "guests", allow=["devices/disk[network]", "source/host"])

    status, said = attempt(lab, "drain", "r01", "--max-pause", "60s")
    print(said)
    if "Safe to switch off" not in said:
        assert status == 3 and "served by" in said and hosts_running(fleet, "web") == [A]
        return False, "the domain stays, since its host serves its disk"
    assert can_read(fleet.domain(B, "web"))
    server.kill()
    fleet.cut_power(A)
    return not can_read(fleet.domain(B, "web")), (
        f"the drain exited with {status} and called r01 safe, though the disk is at nbd://{name}; "
        "with that host off, the guest's reads fail"
    )


run(case, hosts=(1, 1))
