"""One of Gangway's migrations at its source: waits for the outcome, and has Nova act on it."""

import contextlib
import logging
from collections.abc import Callable, Iterator

from nova import context as contexts
from nova import objects, utils
from nova.compute import task_states
from nova.compute.manager import ComputeManager
from nova.network.model import NetworkInfo
from nova.objects.base import NovaObject
from oslo_serialization import jsonutils

from . import peers
from .agent import Agent, Claim, persist
from .history import FAILED, find_instance, find_migrations, later_than, unfinished
from .records import Mappings

_STATUS = {"moved": "completed", "stayed": "failed", "cancelled": "cancelled", "unknown": "error"}

_log = logging.getLogger(__name__)


@contextlib.contextmanager
def logging_failure(what: str) -> Iterator[None]:
    try:
        yield
    except Exception:
        _log.exception("Could not %s", what)


class Departure:
    def __init__(
        self,
        manager: ComputeManager,
        agent: Agent,
        data: "objects.LibvirtLiveMigrateData",
        mappings: "objects.BlockDeviceMappingList",
    ) -> None:
        """`mappings` are the source's. The database has the destination's by now."""
        self._manager = manager
        self._data = data
        self._mappings = mappings
        self._originals: Mappings = mappings
        self.may_move = (
            False  # gangwayd may have been told that it is ready, and has no outcome yet
        )
        self.claim = Claim(agent, data.migration.instance_uuid, data.migration.uuid)

    @classmethod
    def from_note(cls, manager: ComputeManager, agent: Agent, note: str) -> "Departure":
        context = contexts.get_admin_context()
        parts = (NovaObject.obj_from_primitive(part, context) for part in jsonutils.loads(note))
        departure = cls(manager, agent, *parts)
        departure.may_move = True
        return departure

    @classmethod
    def unprepared(
        cls, manager: ComputeManager, agent: Agent, migration: objects.Migration
    ) -> "Departure":
        """For one that a restart cut short before it had a note. Its rollback deletes no file."""
        data = objects.LibvirtLiveMigrateData(
            migration=migration, is_shared_instance_path=True, is_shared_block_storage=True
        )
        mappings = objects.BlockDeviceMappingList.get_by_instance_uuid(
            contexts.get_admin_context(), migration.instance_uuid
        )
        departure = cls(manager, agent, data, mappings)
        departure._originals = None  # these may be the destination's
        return departure

    def note(self) -> str:
        return jsonutils.dumps([part.obj_to_primitive() for part in (self._data, self._mappings)])

    def outcome(self, context: contexts.RequestContext) -> str:
        def activate_ports() -> None:
            with logging_failure(f"activate the ports of {self.claim.instance} early"):
                if instance := find_instance(context, self.claim.instance):
                    network = self._manager.network_api
                    network.migrate_instance_start(context, instance, self._data.migration)

        return self.claim.outcome(activate_ports)

    def outcome_after_restart(self, context: contexts.RequestContext) -> str:
        """Needs no gangwayd if Nova has the outcome already, and another migration has followed."""
        if any(each.status == "completed" for each in find_migrations(uuid=self.claim.migration)):
            if later_than(self._data.migration):
                return "moved"
        return self.outcome(context)

    def conclude(
        self,
        context: contexts.RequestContext,
        outcome: str,
        repair: Callable[[str, str, str, Mappings], None],
    ) -> None:
        """Returns once the instance may take orders. `repair` is Repairs.settle()."""
        uuid = self.claim.instance
        if outcome == "unknown" and persist(f"look for {uuid}", lambda: self._has_arrived(context)):
            outcome = "moved"
        # Its ports and volumes have been given back by then, so only an evacuation can follow it.
        if outcome == "moved" and persist(f"look for {uuid}", lambda: self._was_awarded(context)):
            outcome = "unknown"
        _log.info("Migration %s of %s has the outcome: %s", self.claim.migration, uuid, outcome)
        self.may_move = False

        def end() -> None:
            if outcome == "moved" or (outcome == "unknown" and not self._is_here()):
                self._complete(context, is_certain=outcome == "moved")
            else:
                self._roll_back(context)

        def settle() -> None:
            if outcome != "unknown" or self._is_here() or not find_instance(context, uuid):
                repair(uuid, self.claim.migration, _STATUS[outcome], self._originals)

        with logging_failure(f"end the migration of {uuid} in Nova's own way"):
            utils.synchronized(uuid)(end)()
        persist(f"settle the records of {uuid}", settle)

    def _is_here(self) -> bool:
        return self.claim.instance in self._manager.driver.list_instance_uuids()

    def _has_arrived(self, context: contexts.RequestContext) -> bool:
        instance, migration = find_instance(context, self.claim.instance), self._data.migration
        if not instance or later_than(migration) or self._is_here():
            return False
        return bool(peers.runs_guest(self._manager, migration.dest_compute, instance))

    def _was_awarded(self, context: contexts.RequestContext) -> bool:
        """Whether an administrator has chosen the destination's disks, after Nova had given up."""
        if self._data.is_shared_instance_path:
            return False
        instance, there = (
            find_instance(context, self.claim.instance),
            self._data.migration.dest_compute,
        )
        if not instance or not find_migrations(uuid=self.claim.migration, status=list(FAILED)):
            return False
        is_stopped = peers.runs_guest(self._manager, there, instance) is False
        return is_stopped and peers.disks_on(self._manager, there, instance) == "owned"

    def _is_open(self, instance: objects.Instance) -> bool:
        is_ours = instance and instance.host == self._manager.host
        return bool(is_ours and unfinished(uuid=self.claim.migration))

    def _complete(self, context: contexts.RequestContext, is_certain: bool) -> None:
        instance = find_instance(context, self.claim.instance)
        if is_certain and self._is_open(instance) and instance.task_state == task_states.MIGRATING:
            destination = self._data.migration.dest_compute
            self._manager._post_live_migration(
                context, instance, destination, False, self._data, self._mappings
            )
        else:
            self._leave_host(context.elevated(read_deleted="yes"))

    def _leave_host(self, context: contexts.RequestContext) -> None:
        """The part of Nova's completion that only the source can do."""
        manager, driver = self._manager, self._manager.driver
        latest = later_than(self._data.migration)[-1:]
        if self._is_here() or any(each.dest_compute == manager.host for each in latest):
            return  # it has come back
        instance = objects.Instance.get_by_uuid(context, self.claim.instance)
        volumes = manager._get_instance_block_device_info(context, instance, bdms=self._mappings)
        vifs = self._data.vifs if "vifs" in self._data else []
        network = NetworkInfo.hydrate([vif.source_vif for vif in vifs])
        driver.post_live_migration(context, instance, volumes, self._data)
        if instance.host == manager.host:
            driver.post_live_migration_at_source(context, instance, network)
        else:  # that would also power down the instance's cores, which are now another host's
            driver.unplug_vifs(instance, network)
        if not self._data.is_shared_instance_path:
            driver.delete_instance_files(instance)

    def _roll_back(self, context: contexts.RequestContext) -> None:
        instance = find_instance(context, self.claim.instance)
        tasks = (task_states.MIGRATING, task_states.DELETING, None)
        if self._is_open(instance) and instance.task_state in tasks:
            migration = self._data.migration
            # The rollback deletes the destination's bindings, which may be the active ones by now.
            back = objects.Migration(dest_compute=self._manager.host)
            self._manager.network_api.migrate_instance_start(context, instance, back)
            # The migration stays open until its records are settled.
            self._manager._rollback_live_migration(
                context,
                instance,
                migration.dest_compute,
                self._data,
                migration_status=migration.status,
                source_bdms=self._mappings,
            )
