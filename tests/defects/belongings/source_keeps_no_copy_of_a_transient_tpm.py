"""The source of a transient domain's move deletes its TPM's state, and keeps no copy.

No fault is needed. The control's domain is persistent.
"""

from ownership_lab import Bug, CONTROL, SOURCE, attempt, run
from domains import Fleet, TPM, xml
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab, tpms=True)
    if CONTROL:
        fleet.start(SOURCE, "web", devices=TPM)
    else:
        fleet.connection(SOURCE).createXML(xml("web", devices=TPM))
    fleet.wait_until_listed({"web": SOURCE})
    certificate = fleet.tpm_certificate(SOURCE, "web")
    status, _ = attempt(lab, "drain", "r01", "--max-pause", "60s")
    wait_for(lambda: not move_files(lab))
    files = (lab.layout.host(SOURCE).libvirt / "lib/libvirt").rglob("*")
    if not any(file.is_file() and certificate in file.read_bytes() for file in files):
        raise Bug(f"the drain exited with {status}, and the source has nothing of the TPM's state")
    return "the source has a copy of the TPM's state"


run(case)
