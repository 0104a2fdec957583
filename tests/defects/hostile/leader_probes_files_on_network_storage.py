"""A rack's leader asks a neighbour whether files exist on a network file system that only the
neighbour has. This asks in the coordinator's name, which the leader relays.
"""

import sys
import traceback

from common import new_folder
from domains import Fleet
from harness import Lab
from peer import Peer
from test_hostile_claims import signed_for, take_for_nfs
from test_isolated_tenant import leader_without


def case(lab):
    Fleet(lab).wait_until_listed({})
    victim, nfs = leader_without(lab, "r02-h02"), lab.folder / "nfs"
    nfs.mkdir()
    (nfs / "there").touch()
    take_for_nfs(lab, victim, nfs)
    question = {"hosts": [victim], "needs": [f"file {nfs}/there", f"file {nfs}/absent"]}
    peer = Peer(lab, "control-1", victim)

    def is_told(question):
        answers = peer.call("AskLibvirt", "LibvirtAnswers", **question)[0].answers
        return any(len(answer.lacks) == 1 for answer in answers)

    question["timeout_ms"] = 60000
    signed = signed_for(lab, victim, "AskLibvirt", question)
    changed = signed | {"needs": question["needs"][::-1]}
    tells = [name for name, each in [("its own", question), ("changed", changed)] if is_told(each)]
    assert is_told(signed)
    tells += ["repeated"] * is_told(signed)
    print("DEFECT: these questions are answered:" if tells else "OK:", *tells)
    return int(bool(tells))


def main():
    lab = Lab(new_folder())
    try:
        return case(lab)
    finally:
        lab.down()


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
