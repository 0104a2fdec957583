"""`certs issue` exits with 0 before it has synced issued.txt. After a loss of power nobody can revoke that certificate.

alice's certificate is rotated, and copied out. The authority's machine then loses power, and her name is
revoked later. In the control that machine had run `sync`.
"""


from types import SimpleNamespace

import shutil
import subprocess

from faults_lab import Bug, CONTROL, attempt, client_with, run, within
from domains import Fleet
from gangway_lab.disks import LoopDisk


def case(lab):
    Fleet(lab, hosts=(1, 1))
    files = SimpleNamespace(data_dir=lab.folder / "pki", disk_image=lab.folder / "pki.img")
    own_disk = LoopDisk(files, 0)
    try:
        return use(lab, files.data_dir, own_disk)
    finally:
        subprocess.run(["umount", files.data_dir])


def use(lab, pki, own_disk):
    certs = lambda verb, *words: attempt(lab, "certs", verb, pki, *words)[0]
    shutil.copytree(lab.layout.certificates, pki, dirs_exist_ok=True)
    assert certs("issue", "--role", "admin", "alice") == 0
    own_disk.sync()

    assert certs("issue", "--role", "admin", "alice") == 0
    may_cordon = client_with(
        lab, *(shutil.copy(pki / f"alice.{kind}", lab.folder) for kind in ("pem", "key"))
    )
    assert may_cordon()
    if CONTROL:
        own_disk.sync()
    own_disk.lose_power()
    own_disk.recover()

    if certs("revoke", "alice") != 0:
        return "`certs revoke` failed, and said so"
    shutil.copy(pki / "revoked.pem", lab.layout.certificates)
    if not within(15, lambda: not may_cordon()):
        raise Bug(
            "`certs revoke alice` exited with 0, and every host has the list; 15 s later alice still cordons a rack"
        )
    return "alice is refused"


run(case)
