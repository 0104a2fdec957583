"""A move deletes the only state of a TPM that is on shared storage, and keeps no copy.

/var/lib/libvirt/swtpm is one folder on all hosts. bindfs stands in for ceph-fuse, which Gangway knows as
shared and libvirt does not. The domain is booted once from XML without its TPM, as for a rescue. In the
control it runs with its TPM, and is refused.
"""

import subprocess
import sys

from faults_lab import Bug, CONTROL, PAUSE, SOURCE, attempt, run, use_libvirt_11
from domains import Fleet, TPM, xml
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab, tpms=True)
    (shared := lab.folder / "tpms").mkdir()
    (mounted := lab.folder / "mounted").mkdir()
    options = "subtype=ceph-fuse,fsname=ceph-fuse,entry_timeout=0,attr_timeout=0"
    subprocess.run(["bindfs", "-o", options, shared, mounted], check=True)
    try:
        for host in fleet.uris:
            (lab.layout.host(host).libvirt / "lib/libvirt/swtpm").mkdir(exist_ok=True)
            enter = lab.layout.host(host).enter
            enter.write_text(
                enter.read_text().replace(
                    'exec "$@"', f'mount -n --bind {mounted} /var/lib/libvirt/swtpm\nexec "$@"'
                )
            )
            lab.command("strike", "kill-libvirtd", host)
        lab.command("undo")
        for host in fleet.uris:
            fleet.wait_for_libvirtd(host)
        fleet.restart(fleet.uris)
        return move(lab, fleet, shared)
    finally:
        subprocess.run(["umount", "-l", mounted])


def move(lab, fleet, shared):
    domain = fleet.start(SOURCE, "web", devices=TPM)
    uuid = domain.UUIDString()
    state = shared / uuid / "tpm2/tpm2-00.permall"
    if not CONTROL:
        domain.destroy()
        fleet.connection(SOURCE).createXML(xml("web", f"<uuid>{uuid}</uuid>"))
    fleet.wait_until_listed({"web": SOURCE})
    assert state.exists()
    status, _ = attempt(lab, "drain", "r01", *PAUSE)
    wait_for(lambda: not move_files(lab))
    if not state.exists():
        copies = len(list(lab.layout.hosts.glob("*/libvirt/lib/libvirt/**/tpm2-00.permall")))
        others = [str(file.relative_to(shared)) for file in shared.rglob("*") if file.is_file()]
        raise Bug(
            f"the drain exited with {status}, and the TPM's state is gone; the hosts have {copies} copies, and the storage has {others}"
        )
    return f"the drain exited with {status}, and the TPM's state is there"


if "11" in sys.argv:
    use_libvirt_11()
run(case)
