"""A host rewrites its domain's definition, 40 KB at a time, as fast as the ledger answers. etcd
keeps every version until its next compaction. At its quota it raises NOSPACE and takes no more
writes, and nothing ever clears that alarm. The control plane stays down after the host has been
revoked.

To spare the disk, a wrapper lowers etcd's quota from 8 GiB to 256 MiB. The script prints the
rate, so that it can be scaled.
"""

# Open: expected to fail until this defect is fixed.

import multiprocessing
import os
import shutil
import tempfile
import time
from pathlib import Path

from common import PAGE, attempt, lab_up
from harness import execute, scenario, vms
from hostile import HOSTILE, judge, new_uuid
from peer import Peer, Refusal

QUOTA, SECONDS, WRITERS = 256 << 20, 90, 16


def flood(lab, number, written):
    ledger, guest = Peer(lab, HOSTILE, f"control-{1 + number % 3}"), f"flood-{number}"
    boot_id = ledger.call("CheckIn", "Registration")[0].host.boot_id
    libvirt = {"uuid": new_uuid(), "name": guest, "needs": [os.urandom(3800).hex()], "digest": 7}
    request = {
        "definition": {"name": guest, "memory_bytes": PAGE, "libvirt": libvirt},
        "boot_id": boot_id,
    }
    deadline = time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        try:
            record = ledger.call(
                "ChangeGuest",
                "GuestReply",
                guest=guest,
                take_up=request | {"saved": os.urandom(32 << 10)},
            )[0].record
            request |= {"previous_instance": record.instance, "previous_digest": 7}
            with written.get_lock():
                written.value += 1
        except Refusal as refusal:
            if "space exceeded" in str(refusal):
                return
            time.sleep(0.05)


def main():
    with tempfile.TemporaryDirectory(
        dir=os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    ) as folder:
        wrapper = Path(folder, "etcd")
        wrapper.write_text(
            f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" --quota-backend-bytes={QUOTA}\n'
        )
        wrapper.chmod(0o755)
        os.environ["PATH"] = f"{folder}:{os.environ['PATH']}"
        with lab_up(scenario(vms(count=1, rack="r02"), hosts=(1, 1, 2)), "--loopback") as lab:
            lab.command("strike", "kill", HOSTILE)
            written, began = multiprocessing.Value("i"), time.monotonic()
            writers = [
                multiprocessing.Process(target=flood, args=[lab, n, written])
                for n in range(WRITERS)
            ]
            [each.start() for each in writers], [each.join() for each in writers]
            took = time.monotonic() - began
            size = max(
                f.stat().st_size
                for n in (1, 2, 3)
                for f in lab.layout.host(f"control-{n}").data_dir.rglob("db")
            )
            print(
                f"{written.value} calls in {took:.0f} s made the store {size / 1e6:.0f} MB: {size / took / 1e6:.1f} MB/s, "
                f"or {size / took * 300 / 2**30:.1f} GiB between two compactions"
            )
            execute("gangway", "certs", "revoke", lab.layout.certificates, HOSTILE)
            time.sleep(10)
            status, said = attempt(
                lab, "drain", "r02", "--to", "r03", "--max-pause", "60s", timeout=45
            )
            print(
                f"10 s after {HOSTILE} was revoked, gangway drain r02 exits with {status}: {said.strip()[-400:]}"
            )
            return status != 0, "the control plane is " + ("down" if status != 0 else "up")


judge(main)
