"""A domain is drained after a backup of the store was taken, and that backup is accepted. The administrator
follows docs/store.md for the unmanaged domain: he shuts it down, removes its line from `epochs` on
each host that lists it, and restarts those daemons. Its host then undefines it, and the store forgets it,
so no libvirt has it any more. With `control` the former host's daemon is restarted first.
"""

# Breaks: B4

import sys
from pathlib import Path

from common import ask
from harness import wait_for
from small import A, B, B2, run, soon
from storage_lab import await_marks
from test_wrong_store import disputing, exchange_store


def case(lab, fleet):
    uuid = fleet.start(A, "db", autostart=True).UUIDString()
    fleet.wait_until_listed({"db": A})
    exchange_store(lab, save_as="backup", put_back="backup")
    fleet.drain("r01")
    home = lab.vms()["db"]["host"]
    await_marks(lab, A, B, B2)
    exchange_store(lab, save_as="real", put_back="backup")
    wait_for(lambda: len(disputing(lab)) == 3)
    lab.gangway("store", "accept", ask(lab, "status")["store_id"])
    listing = lambda: {h["name"] for h in ask(lab, "status")["hosts"] if h["unmanaged_guests"]}
    wait_for(lambda: listing() == {A, home})

    fleet.domain(home, "db").destroy()
    for host in (A, home) if "control" in sys.argv else (home, A):
        lab.command("strike", "kill", host)
        Path(lab.hosts()[host]["data_dir"], "epochs").write_text("")
        lab.command("undo", "kill")
        wait_for(lambda: host not in listing())
        note = lab.layout.host(host).libvirt / "etc/gangway" / uuid
        wait_for(lambda: not lab.vms() if host == A else not note.exists())
    soon(lambda: any(e["kind"] in ("undefined", "kept") for e in ask(lab, "events")), 10)
    for event in ask(lab, "events")[-1:]:
        print("  event:", event["kind"], event["subject"], event["text"])
    copies = fleet.copies("db")
    return not copies, f"libvirt has it as {copies}, and Gangway lists {list(lab.vms())}"


run(case)
