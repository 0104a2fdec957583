"""A host is cut off, `virsh blockcopy --pivot` puts a domain's disk in another file, and the host loses power. It
returns and boots its own, newer definition. It is cut off during that start, and loses power again. No other host may
then boot the old file. With `control` the second loss comes before the host has removed its mark."""

# Breaks: B4 H4

import re
import sys

import libvirt
from disk_jobs import disk_xml, pivot, publish_label, sh, top_of, writer_image
from harness import wait_for
from small import A, INACTIVE, run
from test_restart_evidence import confirm_off
from test_restart_gate import hosts_running, note_on, without_probe

HOOK = """#!/bin/sh
cat >/dev/null
[ "$2 $3" = "started begin" ] && [ -e {0}/hold ] || exit 0
touch {0}/caught
while [ -e {0}/hold ]; do sleep 0.02; done
"""
WAITS = "could not tell the store|without reporting|it waits for.*before its host went down"


def case(lab, fleet):
    without_probe(lab)
    old, new = writer_image(lab.layout.guests / "old.raw"), lab.layout.guests / "new.raw"
    marks = lambda: list(lab.layout.guests.glob(".gangway-changed-*"))
    hook = lab.layout.host(A).libvirt / "etc/hooks/qemu.d/zz-breakpoint"
    domain = fleet.start(A, "db", devices=disk_xml(old))
    fleet.wait_until_listed({"db": A})
    wait_for(hook.parent.exists)
    hook.write_text(HOOK.format(lab.folder))
    hook.chmod(0o755)
    publish_label(lab, "db", "before")

    copy = f"<disk type='file'><driver type='raw'/><source file='{new}'/></disk>"
    domain.blockCopy("vda", copy, flags=libvirt.VIR_DOMAIN_BLOCK_COPY_TRANSIENT_JOB)
    lab.command("strike", "partition", A)
    pivot(domain)
    wait_for(lambda: marks() and str(new) in domain.XMLDesc(INACTIVE))
    sh("sync", "-f", hook)
    fleet.cut_power(A)

    (lab.folder / "hold").touch()
    lab.command("undo")
    wait_for((lab.folder / "caught").exists)
    lab.command("strike", "partition", A)
    if "control" not in sys.argv:
        (lab.folder / "hold").unlink()
        wait_for(lambda: not marks())
    fleet.cut_power(A)
    confirm_off(lab, A)
    wait_for(lambda: hosts_running(fleet, "db") or re.search(WAITS, note_on(lab, "db")))
    for host in hosts_running(fleet, "db"):
        return True, f"{host} runs it on {top_of(fleet.domain(host, 'db'))}"
    said = note_on(lab, "db")

    lab.command("undo")
    (lab.folder / "hold").unlink(missing_ok=True)
    fleet.wait_for_libvirtd(A)
    hosts = wait_for(lambda: hosts_running(fleet, "db"))
    wait_for(lambda: not lab.vms()["db"]["unmovable"])
    top = top_of(fleet.domain(hosts[0], "db"))
    return top != str(new), f"{said}; then {hosts} ran it on {top}"


run(case, hosts=(1, 1))
