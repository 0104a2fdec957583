"""A transient domain has a local disk. Its host comes back with an old disk, and loses power again while libvirt
starts the domain. It must be booted when the host returns. With `control` the disk never goes back."""

# Breaks: H4

from disk_jobs import disk_xml, publish_label
from domains import xml
from harness import wait_for
from old_disk import cut_power_and_go_back, save_disk
from small import A, image, run, soon, var_lib

HOOK = """#!/bin/sh
[ "$2" = prepare ] && [ -e {0}/hold ] || exit 0
touch {0}/held
while [ -e {0}/hold ]; do sleep 0.1; done
"""


def case(lab, fleet):
    lab.set_probe("#!/bin/sh\nexit 1\n")
    image(var_lib(lab, A) / "local.raw")
    fleet.connection(A).createXML(xml("db", devices=disk_xml("/var/lib/local.raw")))
    fleet.wait_until_listed({"db": A})
    shared, hook = lab.layout.guests, lab.layout.host(A).libvirt / "etc/hooks/qemu.d/zz-hold"
    hook.parent.mkdir(parents=True, exist_ok=True)
    hook.write_text(HOOK.format(shared))
    hook.chmod(0o755)
    publish_label(lab, "db", "before")
    save_disk(lab, A)
    publish_label(lab, "db", "after")
    (shared / "hold").touch()
    cut_power_and_go_back(lab, fleet, A)
    wait_for((shared / "held").exists)
    fleet.cut_power(A)
    (shared / "hold").unlink()
    lab.command("undo")
    fleet.wait_for_libvirtd(A)
    hosts = soon(lambda: [h for h, c in fleet.copies("db").items() if c.state == "running"], 120)
    return hosts != [A], f"it runs on {hosts}: {lab.vms().get('db', {}).get('last_error')}"


run(case)
