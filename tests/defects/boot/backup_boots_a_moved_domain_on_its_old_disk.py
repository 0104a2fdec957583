"""A backup of the store is taken. Later a domain goes to another host, and there gets a new disk. After
a blackout the backup is restored and accepted. Gangway boots the domain on its former host, on its old
disk, although its real host is up, has the current definition, and says so.
The domain moves by `virsh migrate`. With `drain` a drain moves it, and the administrator then removes
its line from `epochs` on the host that lists it as unmanaged, as docs/store.md says.
With `control` the backup is taken after these changes.
"""

# Breaks: B4, H4

import re
import sys
from pathlib import Path

import libvirt
from common import ask
from domains import disk
from harness import wait_for
from small import A, B, B2, INACTIVE, MIGRATE, image, run, soon
from storage_lab import await_marks
from test_wrong_store import disputing, exchange_store


def case(lab, fleet):
    old, new = (image(lab.layout.guests / name) for name in ("old.raw", "new.raw"))
    domain = fleet.start(A, "db", devices=disk(old), autostart=True)
    fleet.wait_until_listed({"db": A})
    backup = lambda: exchange_store(lab, save_as="backup", put_back="backup")
    if "control" not in sys.argv:
        backup()
    if "drain" in sys.argv:
        fleet.drain("r01")
        home = lab.vms()["db"]["host"]
    else:
        domain.migrateToURI3(fleet.uris[home:=B], {}, MIGRATE | libvirt.VIR_MIGRATE_UNSAFE)
    fleet.wait_until_listed({"db": home})
    domain = fleet.domain(home, "db")
    domain.destroy()
    wait_for(lambda: not lab.vms())
    domain = fleet.connection(home).defineXML(
        domain.XMLDesc(INACTIVE).replace("old.raw", "new.raw")
    )
    domain.setAutostart(True)
    domain.create()
    fleet.wait_until_listed({"db": home})
    if "control" in sys.argv:
        backup()
        lab.gangway("cordon", "r01"), lab.gangway("uncordon", "r01")
    await_marks(lab, A, B, B2)

    exchange_store(lab, save_as="real", put_back="backup", also_off=["r01", "r02"])
    fleet._connections.clear()
    wait_for(lambda: len(disputing(lab)) == 3)
    lab.gangway("store", "accept", ask(lab, "status")["store_id"])
    if "drain" in sys.argv:
        wait_for(lambda: f"UNMANAGED on {A}: db" in lab.gangway("status").stdout)
        lab.command("strike", "kill", A)
        Path(lab.hosts()[A]["data_dir"], "epochs").write_text("")
        lab.command("undo", "kill")
    running = lambda: [h for h, copy in fleet.copies("db").items() if copy.state == "running"]
    soon(running, 60)
    print("copies:", fleet.copies("db"))
    print("vm list:", {n: (v["host"], v["state"], v["last_error"]) for n, v in lab.vms().items()})
    for event in ask(lab, "events")[-5:]:
        print("  event:", event["kind"], event["subject"], event["text"])
    disks = {h: re.findall(r"(\w+\.raw)", fleet.domain(h, "db").XMLDesc()) for h in running()}
    return (
        any("old.raw" in d for d in disks.values()),
        f"it last ran on {home} with new.raw, and now runs as {disks}",
    )


run(case)
