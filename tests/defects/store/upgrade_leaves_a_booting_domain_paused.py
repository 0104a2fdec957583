"""A host reboots just before the last control host is upgraded, and its domain stays paused.

Protocol 6 boots the domain paused, on its own host, and resumes it once the ledger has agreed. The
upgrade comes in between. The coordinator sees no doubt, and advises `virsh start`. But the host takes
the old hold for a doubt, and gives its move file an id that no verdict has. So the domain is fenced
and paused. `vm settle` then says that it runs, and leaves it paused.
With `control`, the boot ends first. It needs 872b4a4a's programs: see OldSite.
"""

# Slow: it needs an earlier release, and takes about a minute.

import subprocess

from restore_lab import Bug, CONTROLS, IS_CONTROL, OldSite, run, say, within
from domains import Fleet
from harness import wait_for
from virt import move_files

HOME = "r01-h01"


def case(lab):
    site, fleet = OldSite(lab), Fleet(lab)
    fleet.start(HOME, "db", autostart=True)
    is_listed = lambda: [vm["state"] for vm in lab.vms().values()] == ["running"]
    state = lambda: fleet.copy(HOME, "db").state
    wait_for(is_listed)

    began, go, files = lab.folder / "began", lab.folder / "go", lab.layout.host(HOME).libvirt
    hook = files / "etc/hooks/qemu.d/slow-start"
    hook.write_text(
        f'#!/bin/sh\ncat >/dev/null\n[ "$2" = start ] || exit 0\n'
        f"touch {began}\nuntil [ -e {go} ]; do sleep 0.1; done\n"
    )
    hook.chmod(0o755)
    subprocess.run(["sync", "-f", files], check=True)
    fleet.cut_power(HOME, confirm=False)
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(HOME)
    wait_for(began.exists)
    if IS_CONTROL:
        go.touch()
        wait_for(lambda: is_listed() and state() == "running")
    for host in CONTROLS:
        site.upgrade(host)
    go.touch()
    within(6, lambda: state() == "running")
    for host in fleet.uris:
        site.upgrade(host)
    site.install_client()
    fleet.wait_until_live()

    if within(15, lambda: state() == "running" and not move_files(lab)):
        return "the domain runs, and is free"
    found = f"db is {state()}, with move files on {move_files(lab)}"
    site.show("events")
    site.show("vm", "list")
    site.show("vm", "settle", "db", "--on", HOME)
    within(8, lambda: state() == "running")
    say(f"after `vm settle`, db is {state()}")
    raise Bug(f"after the upgrade, {found}")


run(case)
