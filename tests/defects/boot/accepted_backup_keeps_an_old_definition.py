"""After a backup of the store, a running domain is given another disk for its next boot. The
backup is restored, and accepted. The host never tells the store of that change again. So a
drain cannot move the domain, and after a loss of power it boots elsewhere on its old disk. With
`drain` it is drained, in place of the loss of power. With `control` the store is not exchanged.
"""

# Open: expected to fail until this defect is fixed.

import json
import sys
import time

from common import ask, attempt
from harness import wait_for
from ops import A, WITH_TRIGGER, all_live, fleet_up, image, judge, last_line, tail, within


def case():
    import libvirt
    from domains import disk
    from test_wrong_store import await_marks, disputing, exchange_store

    with fleet_up() as (lab, fleet):
        old, new = image(lab.layout.guests / "old.img"), image(lab.layout.guests / "new.img")
        db = fleet.start(A, "db", devices=disk(old))
        fleet.wait_until_listed({"db": A})
        exchange_store(lab, save_as="backup", put_back="backup")
        all_live(lab)
        fleet.connection(A).defineXML(
            db.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE).replace("old.img", "new.img")
        )
        time.sleep(12)  # it "notices within 5 s"
        await_marks(lab)
        if WITH_TRIGGER:
            exchange_store(lab, save_as="real", put_back="backup")
            wait_for(lambda: len(disputing(lab)) == 3, 90)
            print(
                "store accept:", last_line(lab, "store", "accept", ask(lab, "status")["store_id"])
            )
            all_live(lab)
        time.sleep(20)
        print(
            "listed:",
            fleet.running(),
            "; unmanaged:",
            "UNMANAGED" in lab.gangway("status").stdout,
            "; doctor:",
            last_line(lab, "doctor"),
        )
        if "drain" in sys.argv:
            status, line = last_line(lab, "drain", "r01", "--max-pause", "60s", timeout=170)
            print(
                "drain:",
                status,
                line,
                {
                    move["reason"]
                    for move in json.JSONDecoder().raw_decode(
                        attempt(lab, "drains", "report", "--json")[1]
                    )[0]["moves"]
                },
            )
            tail(lab.layout.host(A).log, 1)
            return status != 0, f"the drain exits with {status}"
        fleet.cut_power(A)
        host = wait_for(lambda: fleet.running().get("db") != A and fleet.running().get("db"), 60)
        booted = "new.img" if str(new) in fleet.domain(host, "db").XMLDesc() else "old.img"
        lab.command("undo")
        within(30, lambda: A not in fleet.copies("db"))
        print(
            f"after a loss of power it booted on {host} from {booted}; definitions:",
            list(fleet.copies("db")),
        )
        return booted == "old.img", f"it was booted from {booted}"


judge(case)
