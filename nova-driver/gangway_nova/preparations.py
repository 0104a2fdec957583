"""Ends a source's wait for a preparation that its destination has lost in a restart.

Nova would wait a minute. The instance's orders wait as long, and a port's attachment times out.
"""

import functools
import queue
from collections.abc import Callable
from typing import Any

from nova import context as contexts
from nova import exception, objects
from nova.compute.manager import ComputeManager

from . import history, peers, threads
from .agent import REQUEST_ID_PREFIX
from .departure import logging_failure

_NOTICE = "gangway_preparation_is_lost"
_REASON = "its destination has restarted during the preparation"


class Preparations:
    def __init__(self, manager: ComputeManager) -> None:
        self._manager = manager
        self._awaited: dict[str, queue.Queue[Any]] = {}  # by instance: a result or an exception
        self._lost = history.find_migrations(host=manager.host, status="preparing")
        self._lost = [each for each in self._lost if each.dest_compute == manager.host]

    def install(self) -> None:
        manager = self._manager
        self._wrap_client()
        manager.reset = functools.partial(self._reset, manager.reset)
        manager.pre_live_migration = functools.partial(self._answer, manager.pre_live_migration)
        setattr(manager, _NOTICE, self._give_up)
        context = contexts.get_admin_context()
        for each in self._lost:
            with logging_failure(f"tell {each.source_compute} of this restart"):
                source = peers.client(manager, context, each.source_compute)
                source.cast(context, _NOTICE, uuid=each.instance_uuid, migration=each.uuid)

    def _wrap_client(self) -> None:
        client = self._manager.compute_rpcapi
        client.pre_live_migration = functools.partial(self._ask, client.pre_live_migration)

    def _reset(self, novas_own: Callable[[], None]) -> None:
        """On SIGHUP, which gives the manager a new client."""
        novas_own()
        self._wrap_client()

    def _ask(
        self,
        call: Callable[..., Any],
        context: contexts.RequestContext,
        instance: objects.Instance,
        *rest: Any,
    ) -> Any:
        if not context.global_id.startswith(REQUEST_ID_PREFIX):
            return call(context, instance, *rest)
        replies = self._awaited[instance.uuid] = queue.Queue()

        def ask() -> None:
            try:
                replies.put(call(context, instance, *rest))
            except Exception as error:
                replies.put(error)

        threads.spawn(ask)
        reply = replies.get()
        self._awaited.pop(instance.uuid, None)
        if isinstance(reply, Exception):
            raise reply
        return reply

    def _give_up(self, context: contexts.RequestContext, uuid: str, migration: str) -> None:
        """The notice may be late, and must not end the wait of a later migration."""
        replies = self._awaited.get(uuid)
        if replies and history.find_migrations(uuid=migration, status="preparing"):
            replies.put(exception.MigrationError(reason=_REASON))

    def _answer(
        self,
        prepare: Callable[..., Any],
        context: contexts.RequestContext,
        instance: objects.Instance,
        *rest: Any,
        **named: Any,
    ) -> Any:
        """A request that was still in the queue would cross its source's rollback."""
        if context.global_id.startswith(REQUEST_ID_PREFIX):
            for each in self._lost:
                if each.instance_uuid == instance.uuid and not history.later_than(each):
                    raise exception.MigrationError(reason=_REASON)
        return prepare(context, instance, *rest, **named)
