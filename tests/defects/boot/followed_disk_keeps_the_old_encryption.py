"""As snapshot_of_an_arrived_domain_is_forgotten.py, but the disk is encrypted, with <encryption>
directly under <disk>. After the snapshot, the definition must still start.
With `control`, the snapshot is made once the domain has been defined."""

# Breaks: B4 H3

import sys

import libvirt
from disk_jobs import disk_xml, overlay_on, sh, top_of
from small import A, INACTIVE, arriving_qemu, end_of, held_at, reconfigure, run, start_drain
from small import with_breakpoints

SECRET = "0a81f5b2-8403-7b23-c8d6-21ccc2f80d6f"


def case(lab, fleet):
    base, overlay = lab.layout.guests / "db.luks", lab.layout.guests / "db.overlay"
    key = ["--object", "secret,id=key,data=word", "-o", "key-secret=key,iter-time=10"]
    sh("qemu-img", "create", "-f", "luks", *key, base, "8M")
    for host in fleet.uris:
        secret = f"<secret><uuid>{SECRET}</uuid><usage type='volume'><volume>{base}</volume></usage></secret>"
        fleet.connection(host).secretDefineXML(secret).setValue(b"word")
    allowed = ["disk/encryption", "source/encryption", "encryption/secret[passphrase]"]
    reconfigure(lab, list(fleet.uris), lambda config: config["guests"]["allow"].extend(allowed))
    with_breakpoints(lab, "db")
    encryption = (
        f"<encryption format='luks'><secret type='passphrase' uuid='{SECRET}'/></encryption>"
    )
    fleet.start(A, "db", devices=disk_xml(base, more=encryption))
    fleet.wait_until_listed({"db": A})
    with held_at(lab, "db", "resumed") as arrive:
        drain = start_drain(lab, "r01")
        arrive()
        host = arriving_qemu(lab, "db")[1]
        lab.command("strike", "kill", host)
    domain = fleet.domain(host, "db")
    if "control" not in sys.argv:
        overlay_on(domain, overlay)
    lab.command("undo", "kill")
    print(end_of(lab, drain, 60))
    if "control" in sys.argv:
        overlay_on(domain, overlay)
    xml = domain.XMLDesc(INACTIVE)
    print(xml[xml.index("<disk") : xml.index("</disk>")])
    assert domain.isPersistent()
    domain.destroy()
    try:
        domain.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    except libvirt.libvirtError as error:
        return True, f"its definition no longer starts: {error}"
    return top_of(domain) != str(overlay), f"it starts from {top_of(domain)}"


run(case)
