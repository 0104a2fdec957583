"""The source's nova-compute dies in a move, and the guest arrives. The store is lost, and an empty
one is accepted. An administrator evacuates the instance, which Nova has at its source, twice.

Control: the store is not lost.
"""

# Slow: it starts a cloud of its own.

import json

from nova_case import Command, gangway, launch, main, need, say
from gangway_lab.scenario import CONTROL_HOSTS
from nova_lab.api import Api, NOVA
from moves import held, service_of, strike


def case(site, has_trigger):
    api, server = Api(site), launch(site, "r01-h01", volumes=0)
    with held(site, server, "decided") as is_caught:
        Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5m")
        need("the move", is_caught)
        restart = strike(site, "nova-compute", "r01-h01")
    need("its end", lambda: server.in_libvirt() == {"r02-h01": "running"})
    if has_trigger:
        for host in CONTROL_HOSTS:
            site.tell_lab("strike", "wipe", host)
        site.tell_lab("undo")
        is_disputed = lambda: "WRONG STORE" in gangway(site, "status")[1]
        need("the dispute", is_disputed)
        store = json.loads(gangway(site, "status", "--json")[1])["store_id"]

        def all_follow():
            gangway(site, "store", "accept", store)
            listed = gangway(site, "host", "list")[1]
            return all(each.name in listed for each in site.computes()) and not is_disputed()

        need("all hosts to follow it", all_follow, rest=2)
    service = f"/os-services/{service_of(site, 'r01-h01')['id']}"
    api.put(NOVA, service, {"forced_down": True})
    for count in (2, 3):
        server.act("evacuate", {"host": "r02-h02"})
        need("the evacuation's end", lambda: len(server.history()) == count and not server.task())
        say(server.state(), server.history())
        if server.runs_on() != ["r02-h01"] or server.state()[0] != "ACTIVE":
            return f"it runs on {server.runs_on()}, and Nova has {server.state()}"
    api.put(NOVA, service, {"forced_down": False})
    restart()
    need("Nova to agree", lambda: server.state() == ("ACTIVE", None, "r02-h01"))
    need("its answer", server.answers)


main(case)
