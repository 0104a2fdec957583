"""A source loses power after the commit, before Nova has completed the move. An earlier backup of the
store is restored and accepted. Nova has the instance on the lost host, so it is reset and evacuated.

The backup has no record of the migration. So nobody finishes it, and `may_start` allows everything,
although `vm list` shows the guest at the destination, and Nova's migration is still `running`.

Control: the store is not restored.
"""

# Slow: it starts a cloud of its own.

import contextlib

import restore_lab
from nova_case import Command, gangway, launch, main, need, say, within
from nova_lab.api import NOVA, Api, Refusal
from moves import held, service_of, strike


def case(site, has_trigger):
    api, server = Api(site), launch(site, "r01-h01")
    operator = restore_lab.Site(restore_lab.Lab(site.root))
    backup = operator.backup("lab/backup.db")
    with held(site, server, "completing") as is_caught:
        Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5s")
        need("Nova's completion", is_caught)
        if has_trigger:
            operator.restore(backup)
            need("the dispute", lambda: len(operator.disputing()) >= 4)
            operator.accept()
        strike(site, "power", "r01-h01")  # this also runs `gangway host confirm-off`
    if within(60, lambda: server.state() == ("ACTIVE", None, "r02-h01"), rest=1):
        return None
    say(server.state(), server.history(), "It answers:", server.answers())
    for words in (["status"], ["vm", "list"]):
        say(gangway(site, *words)[1])
    api.put(NOVA, f"/os-services/{service_of(site, 'r01-h01')['id']}", {"forced_down": True})
    server.act("os-resetState", {"state": "active"})
    with contextlib.suppress(Refusal):
        server.act("evacuate", {"host": "r02-h02"})
    within(90, lambda: not server.task(), rest=1)
    if server.running_copies() != 1 or server.bindings().get("r02-h01") != "ACTIVE":
        return (
            f"{server.running_copies()} copies run. Nova has {server.state()} and {server.history()},"
            f" Neutron {server.bindings()}, and Cinder {server.in_cinder()}"
        )


main(case, DEFAULT={"rpc_response_timeout": 60})  # Nova's default
