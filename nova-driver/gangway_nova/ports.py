"""Removes the bindings that a migration has left on ports whose instance has been deleted."""

from collections.abc import Iterable
from typing import Any

from nova import context as contexts
from nova.network import neutron

_HOST = "binding:host_id"  # the active binding's, but as a filter it matches inactive ones too
_BORROWER = "compute:gangway"  # Neutron deletes a binding only if its port has such an owner


def free_ports(hosts: Iterable[str]) -> None:
    """Raises if it has not finished, and may be called again on any host."""
    client = neutron.get_client(contexts.get_admin_context(), admin=True)

    def give(port: dict[str, Any], owner: str) -> None:
        """Fails if an instance has taken the port since it was read."""
        change = {"port": {"device_owner": owner}}
        client.update_port(port["id"], change, revision_number=port["revision_number"])

    for host in hosts:
        for port in client.list_ports(**{_HOST: host})["ports"]:
            is_free = not port["device_id"] and port["device_owner"] in ("", _BORROWER)
            if is_free and port[_HOST] != host:
                give(port, _BORROWER)
                client.delete_port_binding(port["id"], host)
    for port in client.list_ports(device_owner=_BORROWER)["ports"]:
        give(port, "")
