"""A domain with a shareable disk is moved, runs at its new host, and is suspended there. The next move is
refused, since "it arrived here suspended". It did not, and the remedy that is given does not help.

`control` has a disk that is not shareable.
"""

from recorded_case import IS_CONTROL, main, need


def case(rig):
    rig.define("web", "r01-h01", writes=0, pages=16, form="qcow2" if IS_CONTROL else "raw")
    need(rig.soon(30, rig.vms), "the domain is not listed")
    move = lambda to: rig.cli(
        "move", "vm", "move", "web", "--to", to, "--cap", "40Mbps", "--max-pause", "30s"
    )
    need(move("r02-h01")["status"] == 0, "the first move failed")
    work = lambda: rig.layout.guest_console("web").stat().st_size
    for _ in range(2):  # the second time after the remedy, `virsh resume`
        before = work()
        need(rig.soon(30, lambda: work() > before), "the guest does not run")
        need(rig.virsh("r02-h01", "suspend", "web")[0] == 0, "the suspend failed")
        if (call := move("r02-h02"))["status"] == 0:
            return True, "the suspended domain was moved"
        rig.virsh("r02-h01", "resume", "web")
    reason = call["reply"].get("drain", call["reply"])["refusals"][0]["reason"]
    return (
        "arrived here suspended" not in reason,
        f"it had arrived running and had run, and was twice refused: {reason}",
    )


main(case)
