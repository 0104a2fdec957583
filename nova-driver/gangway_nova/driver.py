"""Nova's libvirt driver, which leaves to Gangway the live migrations that Gangway has asked for."""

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
from nova.virt.libvirt import migration as libvirt_migration
from nova.virt.libvirt.driver import LibvirtDriver
from nova.virt.libvirt.utils import get_instance_path
from oslo_config import cfg

from . import records
from .agent import VERSION, Agent, AgentError, persist
from .departure import Departure, logging_failure
from .notes import Notes

CONF.register_opt(
    cfg.StrOpt("directory", default="/var/lib/gangway-nova", help="gangwayd's nova.directory."),
    group="gangway",
)
_POLL_SECONDS = 1

_log = logging.getLogger(__name__)


class Driver(LibvirtDriver):  # type: ignore[misc]
    def __init__(self, virtapi: Any, read_only: bool = False) -> None:
        super().__init__(virtapi, read_only)
        self._manager = virtapi._compute
        self._agent = Agent(Path(CONF.gangway.directory))
        self._departures: list[Departure] = []
        self._migrating: list[str] = []  # claimed instances, from their preparation on
        self._finishing: set[str] = set()

    def _departures_of(self, uuid: str) -> list[Departure]:
        return [each for each in self._departures if each.claim.instance == uuid]

    def _is_moving(self, uuid: str) -> bool:
        return uuid in self._migrating or bool(self._departures_of(uuid))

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
        self._notes = Notes(Path(CONF.state_path, f"gangway-{host}"))
        manager, agent = self._manager, self._agent
        noted = [Departure.from_note(manager, agent, note) for note in self._notes.all()]
        unprepared = [
            Departure.unprepared(manager, agent, migration)
            for migration in records.unfinished(source_compute=host)
            if agent.has_claimed(migration.instance_uuid)
            and not any(each.claim.instance == migration.instance_uuid for each in noted)
        ]
        self._departures = noted + unprepared
        # The manager would write these migrations off, and might boot a guest that runs elsewhere.
        init_instance = manager._init_instance
        manager._init_instance = lambda context, instance: (
            None if self._departures_of(instance.uuid) else init_instance(context, instance)
        )
        manager._do_live_migration = functools.partial(self._migrate, manager._do_live_migration)
        for each in self._departures:
            utils.spawn(self._resume, each, each in noted, init_instance)
        utils.spawn(self._poll, self._host.get_hostname())

    def _resume(self, departure: Departure, is_noted: bool, init: Callable[..., None]) -> None:
        while not self._has_started():
            time.sleep(_POLL_SECONDS)
        context = contexts.get_admin_context()
        self._end(context, departure, departure.outcome(context) if is_noted else "unknown")
        uuid = departure.claim.instance

        def initialize() -> None:
            instance = records.find_instance(context, uuid)
            # Any other task has begun since the restart, and is under way.
            if instance and instance.task_state in (None, task_states.DELETING):
                init(context, instance)

        with logging_failure(f"initialize {uuid}"):
            utils.synchronized(uuid)(initialize)()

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
        if not self._agent.has_claimed(instance.uuid):
            return novas_own(context, dest, instance, block_migration, migration, data)
        self._migrating.append(instance.uuid)
        try:
            novas_own(context, dest, instance, block_migration, migration, data)
        except Exception:
            # A destination that dies while it prepares leaves an attachment, which fails each retry.
            with logging_failure(f"settle the records of {instance.uuid}"):
                records.Records(self._manager, migration.uuid).settle("error")
            raise
        finally:
            self._migrating.remove(instance.uuid)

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
            if is_claimed := departure.claim.bind(dest):
                instance.refresh()
                if instance.task_state != task_states.MIGRATING:
                    raise exception.MigrationError(
                        reason="another order came while it was prepared"
                    )
                guest = self._host.get_guest(instance)
                source_xml = guest.get_xml_desc(dump_migratable=True)
                destination_xml = self._destination_xml(instance, guest, migrate_data)
                consoles = list(self._get_serial_ports_from_guest(guest))
                self._notes.save(departure.claim.migration, departure.note())
        except Exception:
            _log.exception("Could not hand the migration of %s to Gangway", instance.uuid)
            return self._end(context, departure, "stayed")
        if not is_claimed:
            self._departures.remove(departure)
            return super().live_migration(
                context, instance, dest, post_method, recover_method, block_migration, migrate_data
            )
        departure.claim.ready(source_xml, destination_xml)
        outcome = departure.outcome(context)
        self._end(context, departure, outcome)
        for address, port in consoles if outcome == "moved" else ():
            serial.release_port(host=address, port=port)

    def _destination_xml(self, instance: objects.Instance, guest: Any, data: Any) -> str:
        if data.block_migration:
            raise exception.MigrationError(reason="Gangway does not move local disks")
        if not data.serial_listen_addr:
            self._verify_serial_console_is_disabled()
        vif_config = functools.partial(
            self.vif_driver.get_config,
            instance=instance,
            image_meta=instance.image_meta,
            flavor=instance.flavor,
            virt_type=CONF.libvirt.virt_type,
        )
        return libvirt_migration.get_updated_guest_xml(
            instance,
            guest,
            data,
            self._get_volume_config,
            get_vif_config=vif_config if "vifs" in data and data.vifs else None,
            new_resources=self._sorted_migrating_resources(instance, instance.flavor),
        )

    def _end(self, context: contexts.RequestContext, departure: Departure, outcome: str) -> None:
        departure.conclude(context, outcome)
        self._departures.remove(departure)
        departure.claim.end()
        self._notes.drop(departure.claim.migration)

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
        """libvirt also reports a completed migration at a pause that Gangway then undoes."""
        completed = getattr(event, "transition", None) == events.EVENT_LIFECYCLE_MIGRATION_COMPLETED
        if not (completed and self._departures_of(event.uuid)):
            super().emit_event(event)

    def manages_network_binding_host_id(self) -> bool:
        """Or a periodic task binds here the ports of a guest that has left, if its task was reset."""
        return bool(self._departures)

    # ---- Orders that cross a move

    def _end_moves(self, context: contexts.RequestContext, instance: objects.Instance) -> Any:
        """Returns the instance as it is afterwards, or None if it is deleted."""
        for departure in self._departures_of(instance.uuid):
            departure.claim.abort()
            departure.claim.outcome(on_arrival=lambda: None)
        # A manager destroys evacuated instances as it starts, and no departure ends before that.
        while self._is_moving(instance.uuid) and self._has_started():
            time.sleep(_POLL_SECONDS)
        return records.find_instance(context, instance.uuid)

    def reboot(
        self,
        context: contexts.RequestContext,
        instance: objects.Instance,
        network_info: Any,
        reboot_type: str,
        *rest: Any,
        **named: Any,
    ) -> None:
        was_moving = self._is_moving(instance.uuid)
        now = self._end_moves(context, instance)
        if not now or (now.host == CONF.host and not was_moving):
            return super().reboot(context, instance, network_info, reboot_type, *rest, **named)

        def order_again() -> None:
            """Its host, or the connections of its volumes, have changed."""
            is_hard = reboot_type == "HARD"
            now.task_state = task_states.REBOOTING_HARD if is_hard else task_states.REBOOTING
            now.save(expected_task_state=[None])
            self._manager.compute_rpcapi.reboot_instance(context, now, None, reboot_type)

        # The manager has this lock until it has ended the task here.
        utils.spawn(utils.synchronized(instance.uuid)(order_again))

    def destroy(
        self, context: contexts.RequestContext, instance: objects.Instance, *rest: Any, **named: Any
    ) -> None:
        is_deletion = instance.task_state == task_states.DELETING and instance.host == CONF.host
        now = self._end_moves(context, instance)
        if is_deletion and now and now.host != CONF.host:
            self._manager.compute_rpcapi.terminate_instance(context, now, now.get_bdms())
            raise exception.InstanceNotFound(instance_id=instance.uuid)
        super().destroy(context, instance, *rest, **named)
        for last in records.find_migrations(instance_uuid=instance.uuid)[-1:]:
            if is_deletion and last.is_live_migration and last.status != "completed":
                with logging_failure(f"free what migration {last.uuid} holds"):
                    records.Records(self._manager, last.uuid).erase("cancelled")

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
        if not (migrations := records.unfinished(instance_uuid=instance.uuid)):
            raise exception.MigrationError(reason="its source has given the migration up")
        # A rollback leaves ports plugged, and Open vSwitch may ignore the next tap of such a name.
        self._unplug_vifs(instance, network_info, ignore_errors=True)
        prepared = super().pre_live_migration(
            context, instance, block_device_info, network_info, disk_info, migrate_data
        )
        paths = [get_instance_path(instance)]
        for volume in prepared.bdms:
            disk = self._get_volume_config(instance, volume.connection_info, volume.as_disk_info())
            paths.append(disk.source_path)
        vifs = [vif.get_dest_vif() for vif in prepared.vifs] if "vifs" in prepared else network_info
        paths += [vif["details"].get("vhostuser_socket") for vif in vifs]
        try:
            self._agent.call(
                "prepared",
                instance=instance.uuid,
                migration=migrations[-1].uuid,
                taps=[self.vif_driver.get_vif_devname(vif) for vif in vifs],
                writes=[path for path in paths if path],
                reads=[self.image_cache_manager.cache_dir],
            )
        except AgentError as error:  # Nova's own migrations do not need it
            _log.warning("Gangway cannot bring %s here now: %s", instance.uuid, error)
        return prepared

    def _poll(self, node: str) -> None:
        limit = CONF.max_concurrent_live_migrations
        about = {"host": CONF.host, "node": node, "max_concurrent_live_migrations": limit}
        while True:
            reply = persist("poll", lambda: self._agent.call("poll", version=VERSION, **about))
            for order in reply["finish"]:
                if order["migration"] not in self._finishing:
                    self._finishing.add(order["migration"])
                    utils.spawn(
                        self._finish, order["instance"], order["migration"], order["outcome"]
                    )
            time.sleep(_POLL_SECONDS)

    def _finish(self, uuid: str, migration: str, outcome: str) -> None:
        """Ends a migration whose source cannot. gangwayd asks again if this fails."""
        context = contexts.get_admin_context()
        with logging_failure(f"undo the preparation for {uuid}"):
            instance = records.find_instance(context, uuid)
            is_open = instance and records.unfinished(uuid=migration)
            if outcome == "stayed" and is_open and instance.task_state == task_states.MIGRATING:
                volumes = self._manager._get_instance_block_device_info(context, instance)
                self.post_live_migration(context, instance, volumes)  # only disconnects them
                self.unplug_vifs(instance, instance.get_network_info())
        with logging_failure(f"finish the migration of {uuid}"):
            status = "completed" if outcome == "moved" else "error"
            records.Records(self._manager, migration).settle(status)
        self._finishing.remove(migration)

    # ---- Against a second copy

    def instance_exists(self, instance: objects.Instance) -> bool:
        """An evacuation asks this first, before it takes the instance's ports and volumes."""
        if instance.task_state == task_states.REBUILDING:
            self._refuse_second_copy(instance)
        return super().instance_exists(instance)

    def _hard_reboot(
        self, context: contexts.RequestContext, instance: objects.Instance, *rest: Any, **named: Any
    ) -> None:
        """Also starts a stopped instance, and those of a host that has booted."""
        self._refuse_second_copy(instance)
        super()._hard_reboot(context, instance, *rest, **named)

    def _refuse_second_copy(self, instance: objects.Instance) -> None:
        try:
            reply = self._agent.call("may_start", instance=instance.uuid, host=instance.host)
        except AgentError as error:  # a dead Gangway must not stop the cloud
            reply = {"allowed": not records.may_have_left(instance), "reason": str(error)}
        current = records.find_instance(contexts.get_admin_context(), instance.uuid)
        if current and current.host != instance.host:
            reply = {"allowed": False, "reason": f"it has moved to {current.host}"}
        if not reply["allowed"]:
            # After this exception alone, a failed evacuation leaves the instance's state as it was.
            raise exception.ComputeResourcesUnavailable(
                f"A second copy of the instance might run: {reply['reason']}"
            )
