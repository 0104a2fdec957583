"""Reaches the nova-compute of another host through Nova's own queue, and so without Gangway."""

import logging
from collections.abc import Callable
from typing import Any

from nova import context as contexts
from nova import objects
from nova.compute import power_state
from nova.compute.manager import ComputeManager

from . import history

_QUESTION = "gangway_runs_guest"
_OF_DISKS = "gangway_has_disks"
_REPEAT = "gangway_repeat_order"
_ANSWER_SECONDS = 30

_log = logging.getLogger(__name__)


def client(manager: ComputeManager, context: contexts.RequestContext, host: str) -> Any:
    routed = manager.compute_rpcapi.router.client(context)
    return routed.prepare(server=host, version=manager.target.version, version_cap=None)


def answer_questions(manager: ComputeManager, disks_of: Callable[[objects.Instance], str]) -> None:
    def answer(context: contexts.RequestContext, instance: objects.Instance) -> bool:
        state = manager._get_power_state(instance)
        return state not in (power_state.NOSTATE, power_state.SHUTDOWN)

    setattr(manager, _QUESTION, answer)
    setattr(manager, _OF_DISKS, lambda context, instance: disks_of(instance))
    setattr(manager, _REPEAT, manager._init_instance)


def repeat_order(manager: ComputeManager, instance: objects.Instance) -> None:
    """Has the instance's host treat its task as a nova-compute does that has just started."""
    if not history.evacuations(instance_uuid=instance.uuid):  # whose order has gone elsewhere
        context = contexts.get_admin_context()
        client(manager, context, instance.host).cast(context, _REPEAT, instance=instance)


def _service_of(host: str) -> Any:
    services = objects.ServiceList.get_by_host(contexts.get_admin_context(), host)
    return next((each for each in services if each.binary == "nova-compute"), None)


def is_gone(manager: ComputeManager, host: str) -> bool:
    """Whether its service has been deleted, or is both forced down and silent."""
    if not (service := _service_of(host)):
        return True
    is_forced_down, service.forced_down = service.forced_down, False
    return is_forced_down and not manager.compute_api.servicegroup_api.service_is_up(service)


def runs_guest(manager: ComputeManager, host: str, instance: objects.Instance) -> bool | None:
    """None if that host does not say. Whoever forces a service down vouches that its host is off."""
    return _ask(manager, host, instance, _QUESTION)


def disks_on(manager: ComputeManager, host: str, instance: objects.Instance) -> str | None:
    """That host's FoldersInMoves.disks_of(). None if it does not say."""
    answer = _ask(manager, host, instance, _OF_DISKS)
    return "" if answer is False else answer


def _ask(manager: ComputeManager, host: str, instance: objects.Instance, question: str) -> Any:
    context, service = contexts.get_admin_context(), _service_of(host)
    if not service or service.forced_down:
        return False
    if not manager.compute_api.servicegroup_api.service_is_up(service):
        return None
    try:
        there = client(manager, context, host).prepare(timeout=_ANSWER_SECONDS)
        return there.call(context, question, instance=instance)
    except Exception as error:
        if getattr(error, "exc_type", "") == "NoSuchMethod":
            return False  # Gangway moves nothing to a host without its driver
        _log.warning("%s does not answer about %s: %r", host, instance.uuid, error)
        return None
