"""A source loses power after one move's commit, and before another's. The store has just been
restored from an earlier backup. The source never returns, and its service is forced down.

Control: the store is not restored.
"""

# Slow: it starts a cloud of its own.

import restore_lab
from nova_case import Command, launch, main, need, within
from nova_lab.api import NOVA, Api
from moves import held, service_of, strike


def case(site, has_trigger):
    api, moved, stayed = Api(site), launch(site, "r01-h01"), launch(site, "r01-h01")
    operator = restore_lab.Site(restore_lab.Lab(site.root))
    backup = operator.backup("lab/backup.db")
    with held(site, moved, "completing") as has_moved, held(site, stayed, "preparing") as waits:
        both = moved.domain, stayed.domain
        Command(site, "vm", "move", *both, "--to", "r02-h01", "--max-pause", "5s")
        need("both migrations", lambda: has_moved() and waits())
        if has_trigger:
            operator.restore(backup)
            need("the dispute", lambda: len(operator.disputing()) >= 4)
            operator.accept()
        strike(site, "power", "r01-h01")
    api.put(NOVA, f"/os-services/{service_of(site, 'r01-h01')['id']}", {"forced_down": True})

    def disagreement(server, home):
        found = lambda: (server.state(), server.bindings(), server.in_cinder())
        wanted = ("ACTIVE", None, home), {home: "ACTIVE"}, ("in-use", [home])
        return not within(150, lambda: found() == wanted, rest=2) and f"not {home}: {found()}"

    if wrong := disagreement(moved, "r02-h01") or disagreement(stayed, "r01-h01"):
        return wrong
    stayed.act("evacuate", {"host": "r02-h02"})
    if wrong := disagreement(stayed, "r02-h02"):
        return wrong
    if not within(90, lambda: moved.answers() and stayed.answers()):
        return "a guest does not answer"


main(case, DEFAULT={"service_down_time": 60})  # Nova's default
