"""Turns into orders those events of Neutron's and Cinder's that change a guest.

Nova's API accepts them during a migration, and sends them to its source. As orders they pass the
gate, and so follow the guest.
"""

import functools
from collections.abc import Callable

from nova import context as contexts
from nova import objects, utils
from nova.compute.manager import ComputeManager
from nova.network.model import NetworkInfo

ORDER = "gangway_apply_event"
_PORT_DELETED = "network-vif-deleted"
_CHANGES = (_PORT_DELETED, "volume-extended", "power-update")


def install(manager: ComputeManager, is_moving: Callable[[str], bool]) -> None:
    novas_own = manager.external_instance_event

    def receive(
        context: contexts.RequestContext,
        instances: list[objects.Instance],
        events: list[objects.InstanceExternalEvent],
    ) -> None:
        for event in events:
            if event.name not in _CHANGES:
                novas_own(context, instances, [event])
                continue
            instance = next(each for each in instances if each.uuid == event.instance_uuid)
            entry, ports = getattr(manager, ORDER), instance.get_network_info().json()
            order = functools.partial(entry, context, instance=instance, event=event, ports=ports)
            if is_moving(instance.uuid):  # the move may need one of the next events
                utils.spawn(order)
            else:
                order()

    def apply(
        context: contexts.RequestContext,
        instance: objects.Instance,
        event: objects.InstanceExternalEvent,
        ports: str,
    ) -> None:
        """Nova detaches only a port that is in its cache, and a move renews that cache."""
        cached = {vif["id"] for vif in instance.get_network_info()}
        novas_own(context, [instance], [event])
        if event.name == _PORT_DELETED and event.tag not in cached:
            for vif in NetworkInfo.hydrate(ports):
                if vif["id"] == event.tag:
                    manager.driver.detach_interface(context, instance, vif)

    manager.external_instance_event = receive
    setattr(manager, ORDER, apply)
