"""A rack's leader asks a neighbour whether files exist on a network file system that only the
neighbour has. This asks in the coordinator's name, which the leader relays.
"""

# Open: a host can ask which files another has on a network file system

import shutil
import sys
import tempfile
from pathlib import Path

from domains import Fleet
from harness import Lab
from test_hostile_claims import peer_in, take_for_nfs
from test_isolated_tenant import leader_without


def case(lab):
    Fleet(lab).wait_until_listed({})
    victim, nfs = leader_without(lab, "r02-h02"), lab.folder / "nfs"
    nfs.mkdir()
    (nfs / "there").touch()
    take_for_nfs(lab, victim, nfs)
    question = {"hosts": [victim], "needs": [f"file {nfs}/there", f"file {nfs}/absent"]}
    peer = peer_in(lab, "control-1", victim)
    [answer] = peer.call("AskLibvirt", "LibvirtAnswers", timeout_ms=60000, **question)[0].answers
    assert not answer.error
    tells = len(answer.lacks) == 1
    print("DEFECT:" if tells else "OK:", dict(answer.lacks))
    return int(tells)


def main():
    lab = Lab(Path(tempfile.mkdtemp(prefix="gangway-defect-", dir="/var/tmp")))
    try:
        return case(lab)
    finally:
        lab.down()
        shutil.rmtree(lab.folder, ignore_errors=True)


try:
    status = main()
except Exception as error:
    print(f"could not set the case up: {error!r}")
    status = 2
sys.exit(status)
