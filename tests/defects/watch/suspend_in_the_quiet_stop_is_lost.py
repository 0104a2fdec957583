"""An owner suspends a domain while its move makes its quiet stop, seconds before the pause. `virsh suspend`
succeeds. The guest then runs on at its source, and arrives running. Nothing fails, and no event says so.

The manual warns only of a suspend "from the pause on". The lab's probe makes the stop last, as a
slow disk would, until the command is waiting in libvirtd. `control` suspends once that stop is over.
"""

from recorded_case import IS_CONTROL, main, need


def case(rig):
    import libvirt
    from last_rounds import has_migration_job

    rig.define("web", "r01-h01", writes=6, pages=96, shared=0)  # it writes faster than the cap
    need(rig.soon(30, rig.vms), "the domain is not listed")
    domain = libvirt.open(rig.uris["r01-h01"]).lookupByName("web")
    rig.breakpoints.set("web", "stopping", 1)
    drain = need(
        rig.cli("drain", "drain", "r01", "--cap", "3Mbps", "--max-pause", "30s", "--detach")[
            "reply"
        ],
        "no drain",
    )["id"]
    need(
        rig.soon(60, lambda: rig.breakpoints.caught_on("web", "stopping"), 0.01),
        "no quiet stop came",
    )
    answers = []

    def suspend():
        try:
            answers.append(domain.suspend() == 0)
        except libvirt.libvirtError:
            answers.append(False)

    if not IS_CONTROL:
        rig.thread(suspend).join(0.3)  # libvirt does not show that a command is waiting
    rig.breakpoints.release("web", "stopping", 1)
    if IS_CONTROL:
        need(
            rig.soon(30, lambda: has_migration_job(domain), 0.01),
            "the last rounds did not begin",
        )
        suspend()
    need(rig.soon(60, lambda: answers), "the suspend did not return")
    if not answers[0]:
        return True, "the suspend was refused"
    progress = lambda: rig.ask("watch", f"GET /v1/drains/{drain}?wait_ms=1000")["reply"]
    need(rig.soon(120, lambda: progress()["state"] == "FINISHED"), "the drain did not end")
    states = lambda: {host: copy["state"] for host, copy in rig.census()["copies"]["web"].items()}
    if rig.soon(15, lambda: list(states().values()) == ["paused"]):
        return True, f"the domain is still suspended: {states()}"
    log = rig.lab.log("web")
    need(
        [line["event"] for line in log[1:4]] == ["pause", "resume", "pause"],
        "the first stop was the pause itself",
    )
    ran = (log[3]["monotonic_ns"] - log[2]["monotonic_ns"]) / 1e9
    return (
        False,
        f"`virsh suspend` succeeded {ran:.1f} s before the pause; the guest ran on, and is {states()}",
    )


main(case)
