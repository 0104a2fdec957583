"""Removes the bindings that a migration has left on ports whose instance has been deleted."""

from collections.abc import Iterable
from typing import Any

from nova import context as contexts
from nova.network import neutron

from . import history

_HOST = "binding:host_id"  # the active binding's, but as a filter it matches inactive ones too
_BORROWER = "compute:gangway"  # Neutron deletes a binding only if its port has such an owner


def _may_need(port: dict[str, Any], host: str) -> bool:
    """Whether the port's owner may have made its binding there. A migration has its row first."""
    if not port["device_owner"].startswith("compute:"):
        return True
    instance = history.find_instance(contexts.get_admin_context(), port["device_id"])
    if not instance or instance.host == host:
        return True
    return any(
        host in (each.source_compute, each.dest_compute or host)
        for each in history.find_migrations(instance_uuid=instance.uuid)
    )


def free_ports(hosts: Iterable[str]) -> None:
    """Raises if it has not finished, and may be called again on any host."""
    client = neutron.get_client(contexts.get_admin_context(), admin=True)

    def give(port: dict[str, Any], owner: str) -> None:
        """Fails if an instance has taken the port since it was read."""
        change = {"port": {"device_owner": owner}}
        client.update_port(port["id"], change, revision_number=port["revision_number"])

    for host in hosts:
        for port in client.list_ports(**{_HOST: host})["ports"]:
            if port[_HOST] == host:
                continue
            if not port["device_id"] and port["device_owner"] in ("", _BORROWER):
                give(port, _BORROWER)
            elif _may_need(port, host):
                continue
            client.delete_port_binding(port["id"], host)
    for port in client.list_ports(device_owner=_BORROWER)["ports"]:
        give(port, "")
