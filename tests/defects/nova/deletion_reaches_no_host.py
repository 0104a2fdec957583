"""The source's nova-compute dies in a move. Nova takes it for dead, and the instance is deleted.

Control: it lives, and Nova only takes it for dead, before the guest's pause.
"""

# Slow: it starts a cloud of its own.

from nova_case import Command, launch, main, need, within
from nova_lab.api import Api, NEUTRON, NOVA
from moves import held, service_of, strike


def case(site, has_trigger):
    api, server = Api(site), launch(site, "r01-h01")
    service = f"/os-services/{service_of(site, 'r01-h01')['id']}"
    with held(site, server, "decided" if has_trigger else "copying") as is_caught:
        move = Command(site, "vm", "move", server.domain, "--to", "r02-h01", "--max-pause", "5m")
        need("the move", is_caught)
        restart = strike(site, "nova-compute", "r01-h01") if has_trigger else lambda: None
        api.put(NOVA, service, {"forced_down": True})
        api.delete(NOVA, f"/servers/{server.id}")
        need("the deletion", lambda: not server.details())
    within(60, lambda: not server.in_libvirt(), rest=1)
    left = server.in_libvirt()
    is_unbound = within(30, lambda: "INACTIVE" not in server.bindings().values(), rest=1)
    api.put(NOVA, service, {"forced_down": False})
    restart()
    if left:
        return f"a minute after its deletion, libvirt has {left}"
    if not is_unbound:
        return "its port keeps an inactive binding"
    port = lambda: api.get(NEUTRON, f"/v2.0/ports/{server._port['id']}")["port"]
    if not within(30, lambda: not port()["device_owner"]):
        return f"its port keeps the owner {port()['device_owner']}"
    move.end()
    need("its volume to be free", lambda: server.in_cinder() == ("available", []))


main(case)
