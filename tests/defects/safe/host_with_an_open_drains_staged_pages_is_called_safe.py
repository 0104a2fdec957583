"""A host has the only copy of pages that an open drain has staged. It is drained, and called safe
to switch off. Once it is off, that drain sends those pages across the core again.

control: there is no staging, and the host gets its pages from the drain itself.
"""

# Slow: the drain waits for a minute.


from pages_lab import (
    CONTROL,
    ask,
    attempt,
    crossings,
    drain_of,
    lab_up,
    live_hosts,
    run,
    say,
    scripted,
)
from gangway_lab import arrivals
from harness import wait_for
from virt import cluster, incoming_qemus_held


def pulled_by(lab, host):
    return sum(batch.pages for batch in arrivals.read(lab.layout.host(host).arrivals, host))


def case():
    with lab_up(cluster(scripted("web", 2), hosts=(1, 3), user="root")) as lab:
        destinations = [host for host in lab.hosts() if host.startswith("r02")]
        most = lambda: max(destinations, key=lambda host: pulled_by(lab, host))
        start = lambda *more: ask(lab, "drain", "r01", "--max-pause", "60s", "--detach", *more)[
            "id"
        ]
        if CONTROL:
            first = start("--cap", "16Mbps")
            wait_for(lambda: pulled_by(lab, most()) > 5000)
            lab.gangway("drains", "pause", first)
            lab.gangway("drains", "set-cap", first, "400Mbps")
        else:
            ask(lab, "stage", "r01", statuses=[0])
            with incoming_qemus_held(lab):  # so that no guest moves before the pause
                first = start()
                lab.gangway("drains", "pause", first)
        wait_for(lambda: drain_of(lab, first)["moves"]["moving"] == 0)
        assert drain_of(lab, first)["moves"]["committed"] == 0
        holder = most()
        say(f"drain {first} is paused; {holder} has {pulled_by(lab, holder)} of its pages")

        status, said, _ = attempt(lab, "drain", holder, "--max-pause", "60s")
        say(f"drain {holder}: status {status}: {said.strip().splitlines()[-1]}")
        if status == 3:
            return True, f"{holder} is not called safe"
        assert status == 0
        lab.command("strike", "power-loss", holder)
        wait_for(lambda: holder not in live_hosts(lab))

        lab.gangway("drains", "resume", first)
        wait_for(lambda: drain_of(lab, first)["state"] == "FINISHED")
        drain = drain_of(lab, first)
        assert drain["moves"]["committed"] == 2, drain
        twice = sum(again for _, again in crossings(lab).values())
        return twice == 0, (
            f"{holder} was switched off on the word 'safe'; then {twice} pages of the open drain "
            f"crossed again (its report says {drain['resent']})"
        )


run(case)
