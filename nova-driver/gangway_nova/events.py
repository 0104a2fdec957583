"""Turns into orders those events of Neutron's and Cinder's that change a guest.

Nova's API accepts them during a migration, and sends them to its source. As orders they pass the
gate, and so follow the guest.
"""

import contextlib
import functools
from collections.abc import Callable

from nova import context as contexts
from nova import exception, objects
from nova.compute.manager import ComputeManager
from nova.network.model import NetworkInfo
from oslo_concurrency import lockutils

from . import threads

ORDER = "gangway_apply_event"
PORT_DELETED = "network-vif-deleted"
_CHANGES = (PORT_DELETED, "volume-extended", "power-update")


def _forget_port(context: contexts.RequestContext, uuid: str, port: str) -> None:
    """Nova takes a deleted port from its cache without the cache's lock.

    So a renewal that is under way, as after each rollback, writes it back. Nova's scheduler would
    then fail each migration of that instance.
    """
    with lockutils.lock(f"refresh_cache-{uuid}"):
        with contextlib.suppress(exception.InstanceInfoCacheNotFound, exception.InstanceNotFound):
            cache = objects.InstanceInfoCache.get_by_instance_uuid(context, uuid)
            kept = NetworkInfo(vif for vif in cache.network_info or () if vif["id"] != port)
            if len(kept) < len(cache.network_info or ()):
                cache.network_info = kept
                cache.save()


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
                threads.spawn(order)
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
        if event.name == PORT_DELETED and event.tag not in cached:
            for vif in NetworkInfo.hydrate(ports):
                if vif["id"] == event.tag:
                    manager.driver.detach_interface(context, instance, vif)
        if event.name == PORT_DELETED:
            _forget_port(context, instance.uuid, event.tag)

    manager.external_instance_event = receive
    setattr(manager, ORDER, apply)
