"""Nova's libvirt driver, which leaves to Gangway the live migrations that Gangway has asked for."""

import contextlib
import functools
import logging
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from nova import context as contexts
from nova import exception, objects, utils
from nova.compute import task_states
from nova.conf import CONF
from nova.console import serial
from nova.virt import event as events
from nova.virt.libvirt.driver import LibvirtDriver
from oslo_config import cfg

from . import history, peers, steps, threads
from .admission import Admission
from .agent import REQUEST_ID_PREFIX, Agent, AgentError, Claim, persist
from .block_migrations import BlockMigrations
from .departure import Departure, logging_failure
from .destination import prepared_things, xml_at_destination
from .finisher import Finisher
from .gate import Gate
from .notes import Notes
from .orders import WaitingOrders
from .ports import free_ports
from .preparations import Preparations
from .records import Mappings, Records
from .repairs import Repairs
from .threads import SharedList

CONF.register_opt(
    cfg.StrOpt("directory", default="/var/lib/gangway-nova", help="gangwayd's nova.directory."),
    group="gangway",
)
_POLL_SECONDS = 1
_PAUSES = events.EVENT_LIFECYCLE_PAUSED, events.EVENT_LIFECYCLE_MIGRATION_COMPLETED

_log = logging.getLogger(__name__)


class Driver(LibvirtDriver):  # type: ignore[misc]
    def __init__(self, virtapi: Any, read_only: bool = False) -> None:
        super().__init__(virtapi, read_only)
        self._manager = virtapi._compute
        self._agent = Agent(Path(CONF.gangway.directory))
        self._admission = Admission(self._manager, self._agent)
        self._departures: SharedList[Departure] = SharedList()
        self._migrating: SharedList[Claim] = SharedList()  # from their preparation on
        self._spent: SharedList[str] = SharedList()  # instances whose claims gangwayd is to end
        self._lost_tasks: dict[str, str] = {}  # by instance: its order may have gone with a restart

    def _departures_of(self, uuid: str) -> list[Departure]:
        return [each for each in self._departures if each.claim.instance == uuid]

    def _is_moving(self, uuid: str) -> bool:
        is_prepared = any(claim.instance == uuid for claim in self._migrating)
        return is_prepared or bool(self._departures_of(uuid))

    def _has_started(self) -> bool:
        return bool(self._manager.rt.pci_tracker)  # the last thing that a starting manager makes

    # ---- Starting

    def init_host(self, host: str) -> None:
        if not CONF.cinder.auth_type:
            raise exception.InvalidConfiguration(
                "Gangway's driver mends attachments after a crash, when it has no user's token."
                " Give [cinder] in nova.conf an auth_type and credentials, as [neutron] has."
            )
        super().init_host(host)
        folder = Path(CONF.state_path, f"gangway-{host}")
        self._notes, waiting = Notes(folder), WaitingOrders(Notes(folder / "orders"))
        orders = waiting.all()
        manager, agent = self._manager, self._agent
        self._repairs = repairs = Repairs(manager, Notes(folder / "repairs"))
        noted = [Departure.from_note(manager, agent, note) for note in self._notes.all()]
        unprepared = [
            Departure.unprepared(manager, agent, migration)
            for uuid in set(agent.claimed()) - {each.claim.instance for each in noted}
            for migration in history.cut_short(uuid, host)
        ]
        self._departures = SharedList(noted + unprepared)
        # The manager would write these migrations off, and might boot a guest that runs elsewhere.
        init_instance = manager._init_instance

        def init_unless_moving(
            context: contexts.RequestContext, instance: objects.Instance
        ) -> None:
            if not self._departures_of(instance.uuid):
                init_instance(context, instance)
            elif all(each.arguments["instance"].uuid != instance.uuid for each in orders.values()):
                self._lost_tasks[instance.uuid] = instance.task_state

        manager._init_instance = init_unless_moving
        manager._do_live_migration = functools.partial(self._migrate, manager._do_live_migration)
        self._block_migrations = BlockMigrations(manager, agent, folder, self._departures_of)
        self._block_migrations.install()
        gate = Gate(
            manager,
            agent,
            self._is_moving,
            self._end_moves,
            self._refuse_to_leave,
            waiting,
            repairs,
        )
        Preparations(manager).install()
        gate.install()
        self._busy = gate.busy
        self._admission.guard_arrivals(self._block_migrations.why_disks_are_in_the_way)
        peers.answer_questions(manager, self._block_migrations.folders.disks_of)
        for each in self._departures:
            threads.spawn(self._once_started, self._resume, each, each in noted, init_instance)
        for note, order in orders.items():
            threads.spawn(self._once_started, gate.take_up, note, order)
        repairs.resume()
        finisher = Finisher(manager, agent, self._block_migrations, repairs)
        threads.spawn(finisher.poll, self._host.get_hostname(), gate.report_busy)

    def _once_started(self, work: Callable[..., None], *arguments: object) -> None:
        while not self._has_started():
            time.sleep(_POLL_SECONDS)
        with logging_failure("go on after the restart"):
            work(*arguments)

    def _resume(self, departure: Departure, is_noted: bool, init: Callable[..., None]) -> None:
        context = contexts.get_admin_context()
        uuid, outcome = departure.claim.instance, "unknown"
        steps.stamp(context, uuid, departure.claim.migration)
        if is_noted:
            outcome = persist(
                f"learn the outcome of {uuid}", lambda: departure.outcome_after_restart(context)
            )
        self._end(context, departure, outcome)

        def initialize() -> None:
            instance = history.find_instance(context, uuid)
            if instance and instance.task_state in (None, task_states.DELETING):
                init(context, instance)

        with logging_failure(f"initialize {uuid}"):
            utils.synchronized(uuid)(initialize)()
            instance, task = history.find_instance(context, uuid), self._lost_tasks.pop(uuid, None)
            if task not in (None, task_states.MIGRATING, task_states.DELETING):
                if instance and instance.task_state == task:
                    peers.repeat_order(self._manager, instance)

    # ---- At the source

    def _migrate(
        self,
        novas_own: Callable[..., None],
        context: contexts.RequestContext,
        dest: str,
        instance: objects.Instance,
        block_migration: bool,
        migration: objects.Migration,
        data: Any,
    ) -> None:
        """Surrounds the manager's whole migration, whose preparation a driver does not see."""
        steps.stamp(context, instance.uuid, migration.uuid)
        if not self._agent.has_claimed(instance.uuid):
            return novas_own(context, dest, instance, block_migration, migration, data)
        claim = Claim(self._agent, instance.uuid, migration.uuid)
        self._migrating.append(claim)
        # Nova starts a migration while a volume or a port is being attached or detached.
        is_busy = instance.uuid in self._busy
        originals: Mappings = []
        try:
            if is_busy:
                raise exception.MigrationError(reason="an earlier order is still under way")
            originals = instance.get_bdms()
            novas_own(context, dest, instance, block_migration, migration, data)
            if migration.status == "cancelled":  # in its preparation; that rollback may have failed
                self._repairs.insist(instance.uuid, migration.uuid, "cancelled", originals)
        except Exception:
            if claim not in self._migrating:  # it was Nova's own after all
                raise
            # A destination that dies while it prepares leaves an attachment, which fails each retry.
            self._repairs.insist(instance.uuid, migration.uuid, "error", originals)
            self._migrating.discard(claim)  # no order waits for the rest
            if is_busy:  # the conductor has bound a port that may have been detached since
                persist(f"free the ports of {instance.uuid}", lambda: free_ports([dest]))
            self._spend(claim)
            raise
        finally:
            self._migrating.discard(claim)

    def live_migration(
        self,
        context: contexts.RequestContext,
        instance: objects.Instance,
        dest: str,
        post_method: "functools.partial[None]",
        recover_method: Callable[..., None],
        block_migration: bool = False,
        migrate_data: Any = None,
    ) -> None:
        mappings = post_method.keywords["source_bdms"]
        departure = Departure(self._manager, self._agent, migrate_data, mappings)
        self._departures.append(departure)
        try:
            if is_claimed := departure.claim.bind(dest, instance.uuid in self._spent):
                instance.refresh()
                if instance.task_state != task_states.MIGRATING or instance.uuid in self._busy:
                    raise exception.MigrationError(
                        reason="another order came while it was prepared"
                    )
                guest = self._host.get_guest(instance)
                source_xml = guest.get_xml_desc(dump_migratable=True)
                destination_xml = xml_at_destination(self, instance, guest, migrate_data)
                consoles = list(self._get_serial_ports_from_guest(guest))
                self._notes.save(departure.claim.migration, departure.note())
            elif context.global_id.startswith(REQUEST_ID_PREFIX):  # Nova would ignore the cap
                raise exception.MigrationError(reason="Gangway has given its request up")
        except Exception:
            _log.exception("Could not hand the migration of %s to Gangway", instance.uuid)
            return self._end(context, departure, "stayed")
        if not is_claimed:
            self._departures.discard(departure)
            self._migrating.discard(departure.claim)
            return super().live_migration(
                context, instance, dest, post_method, recover_method, block_migration, migrate_data
            )
        departure.may_move = True
        departure.claim.ready(source_xml, destination_xml)
        outcome = departure.outcome(context)
        self._end(context, departure, outcome)
        for address, port in consoles if outcome == "moved" else ():
            serial.release_port(host=address, port=port)

    def _end(self, context: contexts.RequestContext, departure: Departure, outcome: str) -> None:
        departure.conclude(context, outcome, self._repairs.settle)
        self._departures.discard(departure)
        self._spend(departure.claim)

    def _spend(self, claim: Claim) -> None:
        """Tells gangwayd in the background, since Nova's later orders do not need it."""

        def end() -> None:
            self._repairs.wait_for(claim.migration)  # no host of it is safe until then
            claim.end()
            self._spent.discard(claim.instance)
            self._notes.drop(claim.migration)

        self._spent.append(claim.instance)
        threads.spawn(end)

    def live_migration_abort(self, instance: objects.Instance) -> None:
        if not (departures := self._departures_of(instance.uuid)):
            super().live_migration_abort(instance)
        for departure in departures:
            departure.claim.abort()

    def live_migration_force_complete(self, instance: objects.Instance) -> None:
        if self._departures_of(instance.uuid):
            raise exception.MigrationError(reason="Gangway chooses when this instance pauses")
        super().live_migration_force_complete(instance)

    def emit_event(self, event: events.Event) -> None:
        """A move's pauses are not the guest's state, and Gangway may undo each of them.

        Nova would record one for an instance that has been reset, or take it for the move's end.
        """
        is_pause = getattr(event, "transition", None) in _PAUSES
        if not (is_pause and self._departures_of(event.uuid)):
            super().emit_event(event)

    def manages_network_binding_host_id(self) -> bool:
        """Or a periodic task binds here the ports of a guest that has left, if its task was reset."""
        return bool(self._departures)

    # ---- Orders that cross a move

    def _end_moves(self, uuid: str, aborts: bool) -> bool:
        """Returns once Nova's records agree with their outcomes, and says whether there were any."""
        if aborts:
            self._lost_tasks.pop(uuid, None)
        was_moving = self._is_moving(uuid)
        while self._is_moving(uuid):
            for departure in self._departures_of(uuid) if aborts else ():
                with contextlib.suppress(AgentError):  # the migration may end without gangwayd
                    departure.claim.try_to_abort()
            time.sleep(_POLL_SECONDS)
        return was_moving

    def destroy(
        self, context: contexts.RequestContext, instance: objects.Instance, *rest: Any, **named: Any
    ) -> None:
        """A manager that starts, and its periodic tasks, come here without passing the gate."""
        is_deletion = instance.task_state == task_states.DELETING and instance.host == CONF.host
        for departure in self._departures_of(instance.uuid):
            if departure.may_move:
                departure.claim.abort()
                departure.claim.outcome(on_arrival=lambda: None)
        super().destroy(context, instance, *rest, **named)
        for last in history.find_migrations(instance_uuid=instance.uuid)[-1:]:
            if is_deletion and last.is_live_migration and last.status != "completed":
                with logging_failure(f"free what migration {last.uuid} holds"):
                    Records(self._manager, instance.uuid, last.uuid).erase("cancelled")

    # ---- At the destination

    def pre_live_migration(
        self,
        context: contexts.RequestContext,
        instance: objects.Instance,
        block_device_info: dict[str, Any],
        network_info: Any,
        disk_info: str | None,
        migrate_data: Any,
    ) -> Any:
        if not (migrations := history.unfinished(instance_uuid=instance.uuid)):
            raise exception.MigrationError(reason="its source has given the migration up")
        # A rollback leaves ports plugged, and Open vSwitch may ignore the next tap of such a name.
        self._unplug_vifs(instance, network_info, ignore_errors=True)
        with self._block_migrations.preparing(context, instance, migrations[-1].uuid, migrate_data):
            prepared = super().pre_live_migration(
                context, instance, block_device_info, network_info, disk_info, migrate_data
            )
        things = prepared_things(self, instance, network_info, prepared)
        try:
            self._agent.call(
                "prepared", instance=instance.uuid, migration=migrations[-1].uuid, **things
            )
        except AgentError as error:  # Nova's own migrations do not need it
            _log.warning("Gangway cannot bring %s here now: %s", instance.uuid, error)
        return prepared

    def detach_volume(
        self,
        context: contexts.RequestContext,
        connection_info: dict[str, Any],
        instance: objects.Instance,
        mountpoint: str,
        encryption: Any = None,
    ) -> None:
        """A rollback must not edit the definition that a move has brought here.

        gangwayd would take that for an administrator's change, and keep the domain.
        """
        if instance.host == CONF.host:
            super().detach_volume(context, connection_info, instance, mountpoint, encryption)
        else:
            self._disconnect_volume(context, connection_info, instance, encryption=encryption)

    # ---- Against a second copy

    def instance_exists(self, instance: objects.Instance) -> bool:
        """An evacuation asks this first, before it takes the instance's ports and volumes."""
        if instance.task_state == task_states.REBUILDING:
            self._admission.refuse_second_copy(instance)
            self._block_migrations.clear_for_evacuation(instance.uuid)
            # The evacuation then starts it on those disks, as on shared storage.
            if self._block_migrations.folders.disks_of(instance) == "owned":
                return False
        return super().instance_exists(instance)

    def _hard_reboot(
        self, context: contexts.RequestContext, instance: objects.Instance, *rest: Any, **named: Any
    ) -> None:
        """Also starts a stopped instance, and those of a host that has booted."""
        self._admission.refuse_second_copy(instance)
        super()._hard_reboot(context, instance, *rest, **named)

    def rescue(
        self, context: contexts.RequestContext, instance: objects.Instance, *rest: Any, **named: Any
    ) -> None:
        self._admission.refuse_second_copy(instance)
        super().rescue(context, instance, *rest, **named)

    def migrate_disk_and_power_off(
        self, context: contexts.RequestContext, instance: objects.Instance, *rest: Any, **named: Any
    ) -> Any:
        try:
            self._refuse_to_leave(instance)
        except exception.ComputeResourcesUnavailable as error:
            raise exception.InstanceFaultRollback(
                error
            ) from error  # which spares it the state ERROR
        return super().migrate_disk_and_power_off(context, instance, *rest, **named)

    def _refuse_to_leave(self, instance: objects.Instance) -> None:
        """A cold migration has chosen its source, and so cannot wait and follow the guest."""
        latest = history.find_migrations(instance_uuid=instance.uuid)[-1:]
        if self._is_moving(instance.uuid) or any(
            Records(self._manager, instance.uuid, each.uuid).has_crossed_a_move() for each in latest
        ):
            raise exception.ComputeResourcesUnavailable(
                "A second copy of the instance might run: Gangway's migration of it has not ended"
            )
        self._admission.refuse_second_copy(instance)
