"""The same bit flips on two members of the store, in a cordon that an earlier release wrote without a
checksum. They must not outvote the sound third member. With `control`, one member is damaged.
"""

from pathlib import Path

from common import ask, attempt, lab_up
from harness import etcdctl, scenario, vms, wait_for
from ops import CONTROL, WITH_TRIGGER, judge
from storage_lab import etcd_pid, flip, leaves, root_of_records

KEY, CORDONED = b"/gangway/places/r02", b"\x08\x01"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2))) as lab:
        is_cordoned = lambda: ask(lab, "rack", "list")[1]["cordoned"]
        # Within 5 s the coordinator rewrites an old cordon, unless an unreadable roll may have it.
        etcdctl(lab, "put", "/gangway/rolls/unreadable", value=b"\xff")
        etcdctl(lab, "put", KEY.decode(), value=CORDONED)
        assert is_cordoned()
        wait_for(lambda: etcdctl(lab, "get", "~/checksums" + KEY.decode()))
        files = [Path(lab.hosts()[n]["data_dir"], "store/etcd/member/snap/db") for n in CONTROL]
        for name in CONTROL:
            etcdctl(lab, "defrag", member=name)  # which commits the database
        for name in CONTROL:
            lab.command("strike", "kill", name)
            wait_for(lambda: not etcd_pid(lab, name))
        for file in files[: 2 if WITH_TRIGGER else 1]:
            db = file.read_bytes()
            records = leaves(db, root_of_records(db))
            (end,) = [at + size for _, at, size in records if db[at + 2 :].startswith(KEY)]
            assert db[:end].endswith(CORDONED)
            flip(file, end - 1, 0x01)
        lab.command("undo")
        wait_for(lambda: attempt(lab, "rack", "list")[0] == 0)
        return not is_cordoned(), f"r02 was cordoned, and now: {is_cordoned()}"


judge(case)
