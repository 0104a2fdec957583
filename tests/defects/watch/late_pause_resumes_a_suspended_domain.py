"""An owner suspends a domain in the last rounds of its move, seconds before the pause. The pause then
runs late and is cancelled. The domain runs again, and stays so. Nothing fails, and no event says so.

P32: a suspended domain stays suspended. `control` allows a long pause, so that none is cancelled.
"""

# Slow: its suspend races with the pause

from recorded_case import IS_CONTROL, main, need


def case(rig):
    import libvirt
    from last_rounds import has_migration_job

    rig.define("web", "r01-h01", writes=6, pages=96, shared=0)  # it writes faster than the cap
    need(rig.soon(30, rig.vms), "the domain is not listed")
    domain = libvirt.open(rig.uris["r01-h01"]).lookupByName("web")
    words = ["--cap", "3Mbps", "--max-pause", "30s" if IS_CONTROL else "5ms", "--detach"]
    drain = need(rig.cli("drain", "drain", "r01", *words)["reply"], "the drain was refused")["id"]
    progress = lambda: rig.ask("watch", f"GET /v1/drains/{drain}")["reply"]
    in_last_rounds = lambda: len(rig.lab.log("web")) >= 3 and has_migration_job(domain)
    need(rig.soon(60, in_last_rounds, 0.01), "the move did not come to its last rounds")
    domain.suspend()
    need(
        not list(rig.layout.host("r01-h01").libvirt_run.glob("**/hold")),
        "the suspend came too near the pause",
    )

    def pause_has_ended():
        moves = progress()["moves"]
        return moves["committed"] or moves["aborted"] or rig.lab.log("web")[-1]["event"] == "resume"

    rig.soon(60, pause_has_ended)
    rig.cli("steer", "drains", "cancel", drain)
    is_settled = lambda: not any(rig.on_disk(host)["moves"] for host in rig.uris)
    need(
        rig.soon(60, lambda: progress()["state"] == "FINISHED" and is_settled()),
        "the drain did not end",
    )
    states = lambda: {host: copy["state"] for host, copy in rig.census()["copies"]["web"].items()}
    if rig.soon(15, lambda: list(states().values()) == ["paused"]):
        return True, f"the domain is still suspended: {states()}"
    events = [
        e["text"]
        for e in rig.ask("events", "GET /v1/events")["reply"]["events"]
        if e["subject"] == "web"
    ]
    return (
        False,
        f"`virsh suspend` succeeded, and 15 s after the drain the domain is {states()}; its events: {events}",
    )


main(case)
