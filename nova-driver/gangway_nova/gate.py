"""Stands before the compute manager, so that no order acts on a guest where it no longer is.

An order waits here before it takes Nova's lock of its instance, which the end of a move needs.
"""

import functools
import logging
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from types import MethodType
from typing import Any

from nova import context as contexts
from nova import exception, objects
from nova.compute import task_states, vm_states
from nova.compute.manager import ComputeManager

from . import entries, events, history, peers, steps
from .agent import Agent, AgentError, persist
from .departure import logging_failure
from .orders import Order, WaitingOrders
from .records import Records
from .repairs import Repairs
from .threads import SharedList

_SCHEDULERS_SECONDS = 60  # from a claim until its migration comes here; Nova's default timeout
_LOOK_SECONDS = 0.2

_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class _Order(Order):
    entry: Callable[..., Any]
    note: str = ""  # if it has waited since before a restart

    def carry_out(self) -> Any:
        return self.entry(self.context, **self.arguments)


@dataclass(frozen=True)
class Gate:
    manager: ComputeManager
    agent: Agent
    is_moving: Callable[[str], bool]
    end_moves: Callable[[str, bool], bool]  # may abort them; returns whether there were any
    refuse_second_copy: Callable[[objects.Instance], None]
    waiting: WaitingOrders
    repairs: Repairs
    # The instance of each order that waits or runs.
    busy: SharedList[str] = field(default_factory=SharedList)
    _held: SharedList[tuple[str, str, str | None]] = field(default_factory=SharedList)
    _reporting: threading.Lock = field(default_factory=threading.Lock)

    def install(self) -> None:
        events.install(self.manager, self.is_moving)
        for name in [*entries.ORDERS, *entries.CALLS, events.ORDER]:
            if hasattr(self.manager, name):
                self._guard(name, self._follow_guest)
        for name in entries.STEPS:
            self._guard(
                name, self._begin_migration if name == "live_migration" else self._take_step
            )
        # Driver checks for resize_instance, since Nova rolls that back only from within.
        self._guard("resize_instance", self._begin_cold_migration)
        self._guard("prep_snapshot_based_resize_at_source", self._leave_cell)
        self._guard("unshelve_instance", self._unshelve)

    def take_up(self, note: str, order: Order) -> None:
        """For an order that was waiting when nova-compute stopped."""
        entry, instance = getattr(self.manager, order.name).__wrapped__, order.arguments["instance"]
        noted = _Order(order.name, order.context, order.arguments, entry, note)
        if order.name == "live_migration":
            self._begin_migration(noted, instance)
        elif not persist(
            f"check the order {order.name}", lambda: order.has_expired() or order.is_overtaken()
        ):
            self._follow_guest(noted, instance)
        self.waiting.drop(note)

    def report_busy(self) -> bool:
        """Keeps Gangway from asking Nova to move those instances. Says whether gangwayd has heard."""
        try:
            with self._reporting:  # or an older list could overtake a newer one
                self.agent.call("busy", instances=list(self.busy))
        except AgentError:
            return False
        return True

    def _keep_clear_of_scheduler(self, uuid: str) -> None:
        """Nova puts an instance in ERROR if a port goes while its migration is being scheduled."""
        deadline = time.monotonic() + _SCHEDULERS_SECONDS
        if not self.report_busy():
            return
        while self.agent.has_claimed(uuid) and not self.is_moving(uuid):
            if time.monotonic() > deadline:
                return
            time.sleep(_LOOK_SECONDS)

    def _wait(self, order: _Order, instance: objects.Instance) -> bool:
        """Returns once the instance's moves have ended, and says whether there were any."""
        note = order.note
        if not note and order.name not in entries.CALLS and self.is_moving(instance.uuid):
            note = self.waiting.add(order)
        was_moving = self.end_moves(instance.uuid, order.name != events.ORDER)
        if note:
            self.waiting.drop(note)
        return was_moving or bool(note)

    def _guard(self, name: str, guard: Callable[[_Order, objects.Instance], Any]) -> None:
        entry = getattr(self.manager, name)

        @functools.wraps(entry)
        def guarded(_: object, context: contexts.RequestContext, *own: Any, **sent: Any) -> Any:
            if own:  # only the manager itself gives arguments by position
                return entry(context, *own, **sent)
            return guard(_Order(name, context, sent, entry), sent["instance"])

        # A nova-compute that is told to stop waits only for entries that are methods.
        setattr(self.manager, name, MethodType(guarded, self.manager))

    def _follow_guest(self, order: _Order, instance: objects.Instance) -> Any:
        self.busy.append(instance.uuid)
        try:
            return self._deliver(order, instance)
        finally:
            self.busy.discard(instance.uuid)

    def _deliver(self, order: _Order, instance: objects.Instance) -> Any:
        if instance.host != self.manager.host or order.arguments.get("recreate"):
            return order.carry_out()  # an evacuation, which Driver checks
        if order.name == "detach_interface":
            self._keep_clear_of_scheduler(instance.uuid)
        # Each order that waits holds one of nova-compute's few threads.
        kind = instance.uuid, order.name, order.arguments.get("reboot_type")
        if order.name in entries.REPEATABLE and kind in self._held:
            return _log.info(
                "Dropping %s of %s, which is already waiting", order.name, instance.uuid
            )
        self._held.append(kind)
        try:
            was_moving = self._wait(order, instance)
        finally:
            self._held.discard(kind)
        now = _find(order.context, instance.uuid)
        if not now or not now.host or (now.host == instance.host and not was_moving):
            return order.carry_out()
        # Its host, or the attachments of its volumes, have changed.
        renewed = {"instance": now, "bdms": persist("list its volumes", now.get_bdms)}
        renewed |= {"block_device_info": None, "scheduled_node": None}
        order.arguments.update({key: renewed[key] for key in renewed.keys() & order.arguments})
        if now.host == self.manager.host:
            return order.carry_out()
        _log.info("Passing %s of %s on to %s", order.name, now.uuid, now.host)
        there = peers.client(self.manager, order.context, now.host)
        send = there.call if order.name in entries.CALLS else there.cast
        return send(order.context, order.name, **order.arguments)

    def _why_late(self, order: _Order) -> str:
        reason = persist(
            f"check {order.name}",
            lambda: steps.why_late(self.manager, order.name, order.context, order.arguments),
        )
        if reason:
            _log.warning(
                "Ignoring %s of %s: %s", order.name, order.arguments["instance"].uuid, reason
            )
        return reason

    def _is_nova_manages(self, order: _Order, instance: objects.Instance) -> bool:
        """That program disconnects the volumes of a stopped instance, outside any migration."""
        if order.name != "remove_volume_connection" or steps.stamped_migration(order.context):
            return False
        both = instance, _find(order.context, instance.uuid)
        stopped_here = self.manager.host, vm_states.STOPPED
        return all(each and (each.host, each.vm_state) == stopped_here for each in both)

    def _take_step(self, order: _Order, instance: objects.Instance) -> Any:
        if self._is_nova_manages(order, instance) or not (reason := self._why_late(order)):
            return order.carry_out()
        if order.name in entries.ADVANCES:
            raise exception.MigrationPreCheckError(reason=reason)
        return None

    def _begin_migration(self, order: _Order, instance: objects.Instance) -> None:
        migration = order.arguments["migration"].uuid
        is_late = self._why_late(order)
        if not is_late and self._wait(order, instance):
            is_late = self._why_late(order)
        if is_late:
            if persist(f"look for {migration}", lambda: self._is_abandoned(instance, migration)):
                self._write_off(instance, migration)
        elif self._has_crossed_a_move(instance, migration):
            self._write_off(instance, migration)
        else:
            order.carry_out()

    def _is_abandoned(self, instance: objects.Instance, migration: str) -> bool:
        """Whether it falls to this host to settle a migration whose order is ignored.

        Nova's conductor may have bound its ports after a deletion or a repair had closed it.
        """
        migrations = history.find_migrations(instance_uuid=instance.uuid)
        statuses = {each.status for each in migrations if each.uuid == migration}
        if not statuses <= set(history.FAILED):
            return "accepted" in statuses
        now = history.find_instance(contexts.get_admin_context(), instance.uuid)
        if not now or now.task_state == task_states.DELETING or now.vm_state == vm_states.DELETED:
            return True
        is_idle_here = now.host == self.manager.host and not now.task_state
        return (
            is_idle_here
            and migration in [each.uuid for each in migrations[-1:]]
            and not self.is_moving(instance.uuid)
            and instance.uuid in self.manager.driver.list_instance_uuids()
        )

    def _has_crossed_a_move(self, instance: objects.Instance, migration: str) -> bool:
        return persist(
            f"check {migration}",
            lambda: Records(self.manager, instance.uuid, migration).has_crossed_a_move(),
        )

    def _begin_cold_migration(self, order: _Order, instance: objects.Instance) -> None:
        migration = order.arguments["migration"].uuid
        has_crossed = self._has_crossed_a_move(instance, migration)
        try:
            order.carry_out()
        finally:
            if has_crossed and not self.is_moving(instance.uuid):  # or else the move's end does it
                self._write_off(instance, migration)

    def _write_off(self, instance: objects.Instance, migration: str) -> None:
        _log.warning("Writing off migration %s of %s, which cannot begin", migration, instance.uuid)
        self.repairs.insist(instance.uuid, migration, "error", originals=[])

    def _unshelve(self, order: _Order, instance: objects.Instance) -> Any:
        """A rollback leaves ports plugged. Neutron would report them before Nova waits for that."""
        driver = self.manager.driver
        with logging_failure(f"unplug the old ports of {instance.uuid}"):
            if instance.uuid not in driver.list_instance_uuids():
                driver.unplug_vifs(instance, instance.get_network_info())
        return order.carry_out()

    def _leave_cell(self, order: _Order, instance: objects.Instance) -> Any:
        self.refuse_second_copy(instance)
        return order.carry_out()


def _find(context: contexts.RequestContext, uuid: str) -> Any:
    """A read that failed here would lose its order, since Nova's queue has forgotten that."""
    return persist(f"look for {uuid}", lambda: history.find_instance(context, uuid))
