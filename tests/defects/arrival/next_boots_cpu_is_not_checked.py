"""A running domain's definition is given a CPU model that only its own host's libvirt knows. The
drain moves it, and it cannot be started again. With `control`, every host knows the model.
"""

# Open: expected to fail until this defect is fixed.
# Breaks: H5

import shutil
import sys

import libvirt
from harness import wait_for
from small import A, B, B2, INACTIVE, drain, run

MODEL, CPU_MAP = "core2duo", "/usr/share/libvirt/cpu_map"


def forget_model(lab, hosts):
    """As if their libvirt were older than the model."""
    folder = shutil.copytree(CPU_MAP, lab.folder / "cpu_map")
    index = folder / "index.xml"
    index.write_text(index.read_text().replace(f"<include filename='x86_{MODEL}.xml'/>", ""))
    for host in hosts:
        enter = lab.layout.host(host).enter
        first, rest = enter.read_text().split("\n", 1)
        enter.write_text(f"{first}\nmount -n --bind {folder} {CPU_MAP}\n{rest}")
        lab.command("strike", "power-loss", host)
    lab.command("undo")


def case(lab, fleet):
    if "control" not in sys.argv:
        forget_model(lab, [B, B2])
    cpu = "<cpu mode='custom' match='exact' check='none'><model fallback='forbid'>{}</model></cpu>"
    domain = fleet.start(A, "web", cpu.format("qemu64"))

    def reboot(domain):
        domain.destroy()
        domain.create()

    plain = domain.XMLDesc(INACTIVE)
    edited = plain.replace("qemu64", MODEL)
    fleet.connection(A).defineXML(edited)
    reboot(domain)  # so its own host can boot it
    fleet.connection(A).defineXML(plain)
    reboot(domain)
    fleet.connection(A).defineXML(edited)
    fleet.wait_until_listed({"web": A})

    print("the drain:", drain(lab, "r01"))
    host = wait_for(lambda: fleet.running().get("web"))
    try:
        reboot(fleet.domain(host, "web"))
    except libvirt.libvirtError as error:
        return True, f"it was moved to {host}, and cannot start there: {error}"
    return False, f"it starts again on {host}"


run(case)
