"""Finds an instance's own ports, and frees those that a deleted instance has left bound."""

from collections.abc import Iterable
from typing import Any

from nova import context as contexts
from nova import objects
from nova.network import neutron

from . import history
from .refusals import skipped_if_refused

_HOST = "binding:host_id"  # the active binding's, but as a filter it matches inactive ones too
_BORROWER = "compute:gangway"  # Neutron deletes a binding only if its port has such an owner


def own_ports(client: Any, instance: objects.Instance) -> list[str]:
    """Any tenant can make a port that names the instance as its device."""
    attached = {vif["id"] for vif in instance.get_network_info()}
    return [
        port["id"]
        for port in client.list_ports(device_id=instance.uuid)["ports"]
        if port["device_owner"].startswith("compute:")
        if port["id"] in attached or port["tenant_id"] == instance.project_id
    ]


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
            with skipped_if_refused(f"port {port['id']}"):
                client.delete_port_binding(port["id"], host)
    for port in client.list_ports(device_owner=_BORROWER)["ports"]:
        with skipped_if_refused(f"port {port['id']}"):
            give(port, "")
