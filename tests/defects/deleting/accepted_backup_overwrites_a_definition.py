"""After a backup of the store, an administrator stops a domain, gives it another disk, and starts
it again on the same host. Another domain is stopped and undefined. Later the backup is
restored, and accepted. The host then writes the backup's definitions over libvirt's: the first
domain has its old disk at its next boot, and the second is back, with autostart. With `control`
the store is not exchanged.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import ask
from harness import wait_for
from ops import A, WITH_TRIGGER, all_live, fleet_up, image, judge, last_line, within


def case():
    import libvirt
    from domains import disk
    from test_wrong_store import await_marks, disputing, exchange_store

    with fleet_up() as (lab, fleet):
        old, new = image(lab.layout.guests / "old.img"), image(lab.layout.guests / "new.img")
        db, gone = fleet.start(A, "db", devices=disk(old)), fleet.start(A, "gone", autostart=True)
        fleet.wait_until_listed({"db": A, "gone": A})
        exchange_store(lab, save_as="backup", put_back="backup")
        all_live(lab)
        db.destroy(), gone.destroy(), gone.undefine()
        fleet.wait_until_listed({})
        fleet.connection(A).defineXML(
            db.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE).replace("old.img", "new.img")
        ).create()
        fleet.wait_until_listed({"db": A})
        disks = lambda: [
            "new.img" if str(new) in fleet.domain(A, "db").XMLDesc(flag) else "old.img"
            for flag in (0, libvirt.VIR_DOMAIN_XML_INACTIVE)
        ]
        print(
            "before: db's disk now, and at its next boot:", disks(), "; gone:", fleet.copies("gone")
        )
        await_marks(lab)
        if WITH_TRIGGER:
            exchange_store(lab, save_as="real", put_back="backup")
            wait_for(lambda: len(disputing(lab)) == 3, 90)
            print("while disputed:", disks(), fleet.copies("gone"))
            print(
                "store accept:", last_line(lab, "store", "accept", ask(lab, "status")["store_id"])
            )
        is_wrong = lambda: disks() != ["new.img"] * 2 or fleet.copies("gone")
        within(25, is_wrong)
        time.sleep(4)
        print(
            "after:  db's disk now, and at its next boot:", disks(), "; gone:", fleet.copies("gone")
        )
        print("listed:", fleet.running(), "; UNMANAGED" in lab.gangway("status").stdout)
        return (
            bool(is_wrong()),
            "the backup's definitions have replaced libvirt's"
            if is_wrong()
            else "libvirt's definitions are untouched",
        )


judge(case)
