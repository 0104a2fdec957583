"""A disk with cache='unsafe' is attached with --live while the hook before_move runs. Gangway refuses such
a domain, since another host would not see its latest writes. So it must stay where it is.

With `control`, the disk is attached just before the drain."""


import libvirt
from rounds_lab import CONTROL as IS_CONTROL

from disk_jobs import disk_xml
from harness import wait_for
from small import A, end_of, hosts_running, image, run, start_drain


def case(lab, fleet):
    gate, reached, hook = lab.folder / "gate", lab.folder / "reached", lab.folder / "hook"
    hook.write_text(f"#!/bin/sh\ntouch {reached}\nwhile [ -e {gate} ]; do sleep 0.1; done\n")
    hook.chmod(0o755)
    fleet.configure([A], "hooks", before_move=[str(hook)])
    domain = fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    disk = disk_xml(image(lab.layout.guests / "scratch.img"), driver="cache='unsafe'")
    if IS_CONTROL:
        domain.attachDeviceFlags(disk, libvirt.VIR_DOMAIN_AFFECT_LIVE)
    else:
        gate.touch()
    drain = start_drain(lab, "r01")
    if not IS_CONTROL:
        wait_for(reached.exists)
        domain.attachDeviceFlags(disk, libvirt.VIR_DOMAIN_AFFECT_LIVE)
        gate.unlink()
    print("the drain:", end_of(lab, drain))
    (host,) = hosts_running(fleet, "db")
    assert "cache='unsafe'" in fleet.domain(host, "db").XMLDesc()
    return host != A, f"with its unsafe disk it runs on {host}"


run(case, hosts=(1, 1))
