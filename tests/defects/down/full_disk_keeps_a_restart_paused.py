"""A host loses power. The host that is told to boot its domain has 40 KiB left in /etc/libvirt, which is less than
Gangway wants to spare. The domain must run again, there or on the other host, which has room. With `control` no disk is filled.
"""

# Breaks: C4 H4

import sys

from disk_jobs import publish_label
from small import A, B, B2, ask, logged, run, soon
from small_etc import fill, small_etc


def case(lab, fleet):
    with small_etc(lab, fleet, (B, B2)) as (filler, _):
        fleet.start(A, "web")
        fleet.wait_until_listed({"web": A})
        publish_label(lab, "web", "web")
        fleet.wait_until_attended([A])
        if "control" not in sys.argv:
            fill(filler, but=40 << 10)
        fleet.cut_power(A)
        del fleet.uris[A]
        running = lambda: [h for h, copy in fleet.copies("web").items() if copy.state == "running"]
        hosts = soon(running, 90)
        logged(fleet, B, "No space")
        for event in ask(lab, "events")[-2:]:
            print("  event:", event["kind"], event["subject"], event["text"][:300])
        listed = {key: lab.vms()["web"][key] for key in ("host", "state", "note")}
        return not hosts, f"libvirt has {fleet.copies('web')}; {listed}"


run(case)
