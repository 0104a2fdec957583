"""The site loses power, and the store's disks are lost. The hosts come back, the empty store is
accepted, and Gangway takes the autostart from every domain and starts none. No event, status or
list says so. With `control` the store survives.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import ask
from harness import wait_for
from ops import A, B, WITH_TRIGGER, all_live, fleet_up, judge, last_line, tail, within


def case():
    from test_wrong_store import await_marks, disputing, exchange_store

    with fleet_up() as (lab, fleet):
        where = {"db": A, "web": B}
        for name, host in where.items():
            fleet.start(host, name, autostart=True)
        fleet.wait_until_listed(where)
        await_marks(lab)
        exchange_store(
            lab, save_as="real", put_back=None if WITH_TRIGGER else "real", also_off=["r01", "r02"]
        )
        fleet._connections.clear()
        if WITH_TRIGGER:
            wait_for(lambda: len(disputing(lab)) == 3, 90)
            print("while disputed:", {name: fleet.copies(name) for name in where})
            print(
                "store accept:", last_line(lab, "store", "accept", ask(lab, "status")["store_id"])
            )
        all_live(lab, 3)
        keeps_autostart = lambda: all(
            any(copy.autostart for copy in fleet.copies(name).values()) for name in where
        )
        within(25, lambda: not keeps_autostart())
        time.sleep(8)
        print("after:", {name: fleet.copies(name) for name in where})
        events = lab.gangway("events").stdout
        print(
            "vm list:",
            fleet.running(),
            "; events name:",
            [name for name in where if f" {name} " in events],
            "; doctor:",
            last_line(lab, "doctor"),
        )
        tail(lab.layout.host(A).log, 1, "autostart")
        silent = not keeps_autostart() and not all(
            f" {name} " in events + lab.gangway("status").stdout for name in where
        )
        return (
            silent,
            "the domains are down and have lost their autostart, and only their hosts' logs say so"
            if silent
            else "the domains keep their autostart, or the loss is reported",
        )


judge(case)
