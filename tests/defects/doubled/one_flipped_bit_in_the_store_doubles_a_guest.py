"""One bit flips in the database of one of the three members of the store. The guest's host has no
fault.

The bit is in the boot id in a guest's record. With the argument `control`, no bit is flipped.
The guest's host is cordoned, so the second copy starts elsewhere. With `uncordoned`, the guest
is killed instead.
"""

import sys
import time
from pathlib import Path

from common import ask, lab_up
from gangway_lab import processes
from harness import scenario, vms
from storage_lab import (
    black_out_the_store,
    flip,
    leaves,
    main,
    root_of_records,
    store_answers,
    within,
)

GUEST, HOST = "web-0001", "r01-h01"
KEY = f"/gangway/guests/{GUEST}"


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        pid = lab.log(GUEST)[-1]["pid"]
        if "uncordoned" not in sys.argv:
            lab.gangway("cordon", HOST)
        time.sleep(1)  # etcd writes its database every 100 ms
        damaged = black_out_the_store(lab)

        file = Path(lab.hosts()[damaged]["data_dir"], "store/etcd/member/snap/db")
        db = file.read_bytes()
        boot_id = lab.layout.host(HOST).boot_id.read_text().strip().encode()
        versions = [(at, db[at : at + size]) for _, at, size in leaves(db, root_of_records(db))]
        at, record = [version for version in versions if KEY.encode() in version[1]][-1]
        if "control" not in sys.argv:
            flip(file, at + record.index(boot_id), 1)
            print(f"flipped one bit on the disk of {damaged}, in the record of {GUEST}")
        lab.command("undo")
        assert within(120, lambda: store_answers(lab)), "the store did not come back"

        within(20, lambda: len(lab.log(GUEST)) > 1)
        time.sleep(10)
        print(
            "members and their health:",
            [(m["name"], m["healthy"]) for m in ask(lab, "status")["store"]],
        )
        for event in ask(lab, "events"):
            if event["kind"] in ("rebooted", "restored"):
                print("event:", event["kind"], event["subject"], event["text"])
        print("the guest's own log:", [(line["event"], line["host"]) for line in lab.log(GUEST)])
        if processes.is_alive(pid) and len(lab.log(GUEST)) == 1:
            return False, "the guest runs on, undisturbed"
        if processes.is_alive(pid) and processes.is_alive(lab.log(GUEST)[-1]["pid"]):
            return True, "the guest has been running on two hosts for 10 s, and still is"
        return True, "a running guest was killed and booted again, on a host that never failed"


main(case)
