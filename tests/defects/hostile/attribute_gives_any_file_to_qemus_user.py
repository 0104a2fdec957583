"""The check of XML accepts any attribute of a listed element, and sees a path only if it begins
with "/" or the attribute has one of five names. <gl enable='no' rendernode='var/lib/...'/>
passes. libvirtd works in "/", and as root gives that file to QEMU's user, for good.

The victim has libvirt's defaults for ownership and namespaces, which the lab otherwise turns
off. The file is a marker of mode 0600 on the victim's own disk. The control names it with a
leading "/", and is refused.
"""

# Open: expected to fail until this defect is fixed.

from common import ask
from harness import wait_for
from hostile import HostileHost, VICTIM, domain_xml, judge, libvirt_lab, local_file, new_uuid

MARKER = "/var/lib/marker/secret"


def main():
    with libvirt_lab(user="libvirt-qemu") as (lab, fleet):
        conf = lab.layout.host(VICTIM).libvirt / "etc/qemu.conf"
        text = (
            conf.read_text().replace("dynamic_ownership = 0\n", "").replace("namespaces = []\n", "")
        )
        conf.write_text(text.replace("remember_owner = 0\n", ""))
        enter = lab.layout.host(
            VICTIM
        ).enter  # libvirt cannot take the lab's mount on /dev/kvm into its namespace
        enter.write_text(
            "".join(line for line in enter.read_text().splitlines(True) if "/dev/kvm" not in line)
        )
        fleet.cut_power(VICTIM)  # only so that its libvirtd reads that
        lab.command("undo")
        wait_for(lambda: all(h["live"] for h in ask(lab, "host", "list")))
        if "spice" not in fleet.connection(VICTIM).getDomainCapabilities():
            raise RuntimeError("this QEMU has no SPICE")
        fleet.start(
            VICTIM, "honest", devices="<graphics type='spice'><listen type='none'/></graphics>"
        ).destroy()
        marker = local_file(lab, VICTIM, MARKER)
        marker.write_text("marker")
        marker.chmod(0o600)

        hostile = HostileHost(lab)
        for name, path in (("control", MARKER), ("planted", MARKER[1:])):
            own = new_uuid()
            graphics = f"<graphics type='spice'><listen type='none'/><gl enable='no' rendernode='{path}'/></graphics>"
            hostile.plant(name, own, domain_xml(name, own, devices=graphics), beside=MARKER)
            refusal = hostile.why_failed(name)
            if fleet.copy(VICTIM, name) and fleet.domain(VICTIM, name).isActive():
                fleet.domain(VICTIM, name).destroy()
            print(
                f"rendernode='{path}': {refusal or 'it was accepted'}; the marker's owner is now {marker.stat().st_uid}"
            )
        owner = marker.stat().st_uid
        return owner != 0, f"root's file {MARKER} on {VICTIM} belongs to user {owner}"


judge(main)
