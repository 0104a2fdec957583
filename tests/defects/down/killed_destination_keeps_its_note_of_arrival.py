"""A destination's daemon is killed as libvirt prepares a move's copy, and that copy fails. The next
daemon must remove the note of arrival, which hides a later `virsh migrate` from libvirt's hook.
"""

from harness import wait_for
from small import A, B, B2, run, soon


def case(lab, fleet):
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    reached, go_on = lab.folder / "reached", lab.folder / "go-on"
    for host in (B, B2):
        hook = lab.layout.host(host).libvirt / "etc/hooks/qemu.d/refuse"
        hook.write_text(
            f'#!/bin/sh\n[ "$2" = start ] || exit 0\ntouch {reached}-{host}\n'
            f"until [ -e {go_on} ] || [ ! -e {lab.folder} ]; do sleep 0.1; done\nexit 1\n"
        )
        hook.chmod(0o755)
    drain = lab.start_drain("r01")
    host = wait_for(lambda: list(lab.folder.glob("reached-*")))[0].name.removeprefix("reached-")
    lab.command("strike", "kill", host)
    go_on.touch()
    lab.gangway("drains", "cancel")
    lab.command("undo", "kill")
    drain.wait(120)
    wait_for(lambda: fleet.log(host).count("ready, with") == 2)
    notes = lab.layout.host(host).run_dir / "permitted-domains"
    stays = not soon(lambda: not list(notes.glob("*.arrival")), 10)
    return stays, f"the note stays: {stays}"


run(case)
