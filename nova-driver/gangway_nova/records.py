"""Makes Nova's database, Placement, Neutron and Cinder agree with a migration's outcome.

Nova's own completion and rollback need both hosts, cannot be repeated, and only log most failures.
These steps work from any state that those leave, on any host, any number of times.

No lock keeps other hosts away. So each step reads, then checks that no later order has begun, and
then changes only what it has read. However late it acts, it touches nothing of such an order's.
"""

import contextlib
import logging
from collections.abc import Iterable, Iterator
from typing import Any

from nova import availability_zones
from nova import context as contexts
from nova import exception, objects
from nova.compute import power_state, task_states, vm_states
from nova.compute.manager import ComputeManager
from nova.network import neutron
from nova.scheduler.utils import resources_from_flavor
from nova.virt import block_device
from nova.volume import cinder
from oslo_utils import timeutils

from . import history
from .events import PORT_DELETED
from .ports import free_ports, own_ports
from .refusals import skipped_if_refused

# These tasks change the same records.
_RIVAL_TASKS = ("rebuild", "shelving")
_NOT_BEGUN = ("accepted", "pre-migrating", "migrating")  # its source can still refuse it
_STATE_BY_POWER = {power_state.RUNNING: vm_states.ACTIVE, power_state.PAUSED: vm_states.PAUSED}
_CONDUCTORS_SECONDS = 120  # to give a migration to its source, or to fail it

_log = logging.getLogger(__name__)

Mappings = Iterable[objects.BlockDeviceMapping] | None


class _Overtaken(Exception):
    """A later order looks after the instance's records itself."""


class Records:
    """Those of one migration. Each method raises if it has not finished, and may be called again."""

    def __init__(self, manager: ComputeManager, instance: str, migration: str) -> None:
        self._manager = manager
        self._placement = manager.reportclient
        self._context = contexts.get_admin_context()
        self._uuid = instance
        self._migrations_uuid = migration
        # None once Nova has archived the rows of a deleted instance.
        self._migration: Any = next(iter(history.find_migrations(uuid=migration)), None)
        self._failures: list[Exception] = []  # of steps with Neutron and Cinder
        self._holds_orders = True

    def settle(self, status: str, originals: Mappings, is_overdue: bool) -> list[Exception]:
        """Under Nova's lock of the instance. `status` is "completed" if the guest has moved.

        `originals` are those mappings that the destination may have changed, as the source had
        them, or None if nobody knows. If the repair `is_overdue`, it goes on although Neutron or
        Cinder fails, and returns those failures. catch_up() must then follow.
        """
        instance, migration = history.find_instance(self._context, self._uuid), self._migration
        if not instance:
            self._end_deleted(status)
            return []
        is_young = not timeutils.is_older_than(migration.created_at, _CONDUCTORS_SECONDS)
        if migration.status == "accepted" and not migration.dest_compute and is_young:
            raise exception.MigrationError(reason="Nova's conductor may still bind its ports")
        with contextlib.suppress(_Overtaken):
            self._check_is_latest(instance)
            has_new_home = self._has_new_home(instance)
            home, node, has_moved = self._home(instance, status, has_new_home)
            are_mappings_checked = self._mend_ports_and_volumes(instance, home)
            if self._failures and not is_overdue:
                raise self._failures[0]
            if not are_mappings_checked and home == migration.source_compute and not has_new_home:
                self._restore_mappings(instance, originals)
            self._allocate(instance, home, node)
            if has_moved:
                self._name_zone(instance, home)
            # A console's token names a port of the source's, which another guest may get.
            if has_moved and (instance.host != home or migration.status != "completed"):
                self._manager._clean_instance_console_tokens(self._context, instance)
            self._place(instance, home, node)
            self._undo_error(instance)
        self._close(status)
        return self._failures

    def catch_up(self, status: str) -> None:
        """Mends only the ports and volumes, while the instance takes orders again."""
        self._holds_orders = False
        if not (instance := history.find_instance(self._context, self._uuid)):
            return self._end_deleted(status)
        with contextlib.suppress(_Overtaken):
            self._check_is_latest(instance)
            home, _, _ = self._home(instance, status, self._has_new_home(instance))
            self._mend_ports_and_volumes(instance, home)
            if self._failures:
                raise self._failures[0]

    def erase(self, status: str) -> None:
        """Removes what the migration holds for a deleted instance. Nova's deletion leaves that."""
        for attachment in self._attachments():
            self._delete_attachment(attachment.id)
        self._close(status)
        # Last, since a rollback may just have given the migration's allocation to the instance.
        self._placement.delete_allocation_for_instance(self._context, self._uuid, force=True)

    def has_crossed_a_move(self) -> bool:
        """Whether it was ordered while a live migration held the source's share. It must fail."""
        instance, migration = history.find_instance(self._context, self._uuid), self._migration
        if not instance or not migration or migration.status not in _NOT_BEGUN:
            return False
        if migration.migration_type == "evacuation":
            return False
        if instance.host != migration.source_compute:
            return True
        return any(each.id < migration.id for each in history.departures(instance)) and not (
            self._placement.get_allocs_for_consumer(self._context, migration.uuid)["allocations"]
        )

    def later(self) -> list[objects.Migration]:
        """The instance's later migrations, but for those that have failed or must fail."""
        return [
            each
            for each in history.later_than(self._migration)
            if not Records(self._manager, self._uuid, each.uuid).has_crossed_a_move()
        ]

    def _ends(self) -> set[str]:
        """A migration that names no destination yet is ended by that destination."""
        return {self._migration.source_compute, self._migration.dest_compute or self._manager.host}

    def _has_new_home(self, instance: objects.Instance) -> bool:
        was_evacuated = any(each.status not in history.EVACUATING for each in self.later())
        return was_evacuated or history.is_launched_after(instance, self._migration)

    def _home(
        self, instance: objects.Instance, status: str, has_new_home: bool
    ) -> tuple[str, str, bool]:
        """The guest's host and node, and whether this migration has brought it there."""
        if status == "completed" and instance.host in self._ends() and not has_new_home:
            return self._migration.dest_compute, self._migration.dest_node, True
        return instance.host, instance.node, False

    def _end_deleted(self, status: str) -> None:
        self.erase(status)
        free_ports(self._ends() if self._migration else [self._manager.host])

    def _node(self, host: str, node: str) -> objects.ComputeNode:
        return objects.ComputeNode.get_by_host_and_nodename(self._context, host, node)

    def _check_is_latest(self, instance: objects.Instance) -> None:
        now = history.find_instance(self._context, self._uuid)
        # An evacuation leaves an earlier migration's records as they are.
        later = self.later()
        is_shelved = now and (not now.host or now.vm_state == vm_states.SHELVED_OFFLOADED)
        if is_shelved or any(each.migration_type != "evacuation" for each in later):
            raise _Overtaken
        if not now or (now.host, now.launched_at) != (instance.host, instance.launched_at):
            raise exception.MigrationError(reason="the instance has changed meanwhile")
        # At the source such an order waits for these steps.
        is_at_source = self._holds_orders and now.host == self._migration.source_compute
        waits = is_at_source and not any(each.status in history.EVACUATING for each in later)
        if (now.task_state or "").startswith(_RIVAL_TASKS) and not waits:
            raise exception.MigrationError(reason=f"the instance is {now.task_state}")

    @contextlib.contextmanager
    def _noting_failure(self) -> Iterator[None]:
        """Lets the repair go on with other ports and volumes."""
        try:
            yield
        except (_Overtaken, exception.MigrationError):
            raise
        except Exception as error:
            self._failures.append(error)

    def _mend_ports_and_volumes(self, instance: objects.Instance, home: str) -> bool:
        """Says whether it has compared each mapping with Cinder's attachments."""
        with self._noting_failure():
            self._bind_ports(instance, home)
        earlier, spares = len(self._failures), []
        with self._noting_failure():
            spares = self._map_volumes(instance, home)
        are_mappings_checked = len(self._failures) == earlier
        for spare in spares:
            with self._noting_failure():
                self._delete_attachment(spare)
        return are_mappings_checked

    def _bind_ports(self, instance: objects.Instance, home: str) -> None:
        client = neutron.get_client(self._context, admin=True)
        bindings: dict[str, list[Any]] = {}
        for port in own_ports(client, instance):
            with self._noting_failure(), skipped_if_refused(f"port {port}"):
                bindings[port] = client.get(client.port_bindings_path % port)["bindings"]
        self._check_is_latest(instance)
        for port, its_own in bindings.items():
            with self._noting_failure(), skipped_if_refused(f"port {port}"):
                # First, since Neutron activates no binding of a port that has lost its active one.
                if any(each["host"] == home and each["status"] != "ACTIVE" for each in its_own):
                    client.activate_port_binding(port, home)
                for host in {each["host"] for each in its_own} & self._ends() - {home}:
                    client.delete_port_binding(port, host)
        network, at_home = self._manager.network_api, instance.obj_clone()
        at_home.host = home
        profiles = [b["profile"] for each in bindings.values() for b in each if b["host"] == home]
        if any("migrating_to" in (each or {}) for each in profiles):
            network.setup_networks_on_host(self._context, at_home, home, teardown=True)
        if instance.host != home:
            network.get_instance_nw_info(self._context, at_home)  # renews Nova's copy

    def _attachments(self) -> list[Any]:
        options = {"all_tenants": 1, "instance_id": self._uuid}
        client = cinder.cinderclient(self._context, "3.44", skip_version_check=True)
        return [a for a in client.attachments.list(search_opts=options) if a.instance == self._uuid]

    def _map_volumes(self, instance: objects.Instance, home: str) -> list[str]:
        """Gives each mapping its attachment at home. Returns the other attachments."""
        mappings = [each for each in instance.get_bdms() if each.is_volume and each.attachment_id]
        attachments = self._attachments() if mappings else []
        spares: list[str] = []
        for mapping in mappings:
            ours = {each.id for each in attachments if each.volume_id == mapping.volume_id}
            with self._noting_failure(), skipped_if_refused(f"volume {mapping.volume_id}"):
                spares += self._map_volume(instance, home, mapping, ours)
        return spares

    def _map_volume(
        self, instance: objects.Instance, home: str, mapping: Any, ours: set[str]
    ) -> set[str]:
        """`ours` are the instance's attachments of that volume."""
        context, volumes = self._context, self._manager.volume_api
        details = cinder.cinderclient(context).volumes.get(mapping.volume_id).attachments
        self._check_is_latest(instance)
        if all(each.attachment_id != mapping.attachment_id for each in instance.get_bdms()):
            raise exception.MigrationError(reason="its volumes have changed meanwhile")
        at_home = ours & {a["attachment_id"] for a in details if a["host_name"] == home}
        if at_home and mapping.attachment_id not in at_home:
            mapping.attachment_id = min(at_home)
            volume = block_device.convert_volume(mapping)
            volume.refresh_connection_info(context, instance, volumes, self._manager.driver)
        return ours - {mapping.attachment_id} if at_home else set()

    def _restore_mappings(self, instance: objects.Instance, originals: Mappings) -> None:
        """Without Cinder. With the destination's path, an order might open another volume."""
        if originals is None:
            raise self._failures[-1]
        before = {(each.id, each.volume_id): each for each in originals if each.is_volume}
        mappings = instance.get_bdms()
        self._check_is_latest(instance)
        for mapping in mappings:
            if original := before.get((mapping.id, mapping.volume_id)):
                mapping.attachment_id = original.attachment_id
                mapping.connection_info = original.connection_info
                mapping.save()

    def _delete_attachment(self, attachment: str) -> None:
        with skipped_if_refused(f"attachment {attachment}"):
            self._manager.volume_api.attachment_delete(self._context, attachment)

    def _allocate(self, instance: objects.Instance, home: str, node: str) -> None:
        """The migration holds the source's share, and the instance the destination's."""
        context, placement, migration = self._context, self._placement, self._migration
        held = placement.get_allocs_for_consumer(context, migration.uuid)
        own = placement.get_allocs_for_consumer(context, self._uuid)
        wanted = held["allocations"]
        # An evacuation adds a share on its host. If it fails, it takes all of that host's away.
        if not wanted:
            root, wanted = self._node(home, node).uuid, own["allocations"]
            if not self.later():  # a migration that was refused has left a share on its host
                wanted = {
                    uuid: share
                    for uuid, share in wanted.items()
                    if uuid == root or "MEMORY_MB" not in share["resources"]
                }
            has = {kind for share in wanted.values() for kind in share["resources"]}
            if "MEMORY_MB" not in has:
                needs = resources_from_flavor(instance, instance.flavor)
                lost = {kind: each for kind, each in needs.items() if each and kind not in has}
                wanted = wanted | {root: {"resources": lost}}
            if wanted == own["allocations"]:
                return
        elif home != migration.source_compute:
            root = self._node(home, node).uuid
            tree = {each["uuid"] for each in placement.get_providers_in_tree(context, root)}
            source = self._node(migration.source_compute, migration.source_node).uuid
            allowed = tree | wanted.keys() - {source}  # shared storage is in no tree
            kept = {uuid: share for uuid, share in own["allocations"].items() if uuid in allowed}
            wanted = kept | {root: wanted[source]}
        shares = {uuid: {"resources": share["resources"]} for uuid, share in wanted.items()}
        change = {"allocations": shares, "consumer_generation": own.get("consumer_generation")}
        change |= {"project_id": instance.project_id, "user_id": instance.user_id}
        both = {self._uuid: change}
        if held[
            "allocations"
        ]:  # in one step, since the source may have no room for its share twice
            both[migration.uuid] = held | {"allocations": {}}
        self._check_is_latest(instance)
        reply = placement.post("/allocations", both, version="1.28")
        if not reply:
            raise exception.AllocationUpdateFailed(consumer_uuid=self._uuid, error=reply.text)

    def _place(self, instance: objects.Instance, home: str, node: str) -> None:
        task = instance.task_state
        # Nova's own completion has ended this migration's task, so any other is a new order's.
        has_task = task == task_states.MIGRATING and self._migration.status != "completed"
        if instance.host == home and not has_task:
            return
        self._check_is_latest(instance)
        if instance.host != home:
            claim = instance.migration_context  # may be that of an evacuation which has failed
            if claim and claim.migration_id == self._migration.id:
                instance.apply_migration_context()
            instance.host, instance.node = home, node
            if "compute_id" in instance.fields:  # from 2023.2 on
                instance.compute_id = self._node(home, node).id
        instance.drop_migration_context()
        if task == task_states.MIGRATING:
            instance.task_state = None
        instance.progress = 0
        instance.save(expected_task_state=[task])
        if task == task_states.DELETING:  # the order went to the source
            self._manager.compute_rpcapi.terminate_instance(
                self._context, instance, instance.get_bdms()
            )

    def _name_zone(self, instance: objects.Instance, home: str) -> None:
        """Nova's conductor sends the new zone as an unsaved field, which each new read loses."""
        try:
            zone = availability_zones.get_host_availability_zone(self._context, home)
        except Exception as error:
            if getattr(error, "exc_type", "") != "CantStartEngineError":
                raise
            return _log.warning(
                "%s keeps its zone: its cell may not read the aggregates", self._uuid
            )
        if instance.availability_zone != zone:
            self._check_is_latest(instance)
            instance.availability_zone = zone
            instance.save()

    def _undo_error(self, instance: objects.Instance) -> None:
        """Nova's conductor sets that state if the migration fails there, but touches no guest."""
        migration, state = self._migration, _STATE_BY_POWER.get(instance.power_state)
        if instance.vm_state != vm_states.ERROR or migration.dest_compute or not state:
            return
        fault = objects.InstanceFault.get_latest_for_instance(self._context, self._uuid)
        ended = migration.updated_at or migration.created_at
        if instance.task_state or not (fault and migration.created_at <= fault.created_at <= ended):
            return
        self._report_deleted_ports(instance)
        self._check_is_latest(instance)
        instance.vm_state = state
        instance.save(expected_vm_state=[vm_states.ERROR], expected_task_state=[None])

    def _report_deleted_ports(self, instance: objects.Instance) -> None:
        """Neutron's own report may have been lost, and the next attempt would fail like this one."""
        ports = neutron.get_client(self._context, admin=True).list_ports(device_id=self._uuid)
        cached = {vif["id"] for vif in instance.get_network_info()}
        for port in cached - {each["id"] for each in ports["ports"]}:
            event = objects.InstanceExternalEvent(instance_uuid=self._uuid, name=PORT_DELETED)
            event.tag, event.status = port, "completed"
            self._manager.compute_rpcapi.external_instance_event(self._context, [instance], [event])

    def _close(self, status: str) -> None:
        self._placement.delete_allocation_for_instance(
            self._context, self._migrations_uuid, consumer_type="migration", force=True
        )
        if not self._migration:
            return
        if self._migration.status in ["accepted", *history.UNFINISHED] or status == "completed":
            self._migration.status = status
            self._migration.save()
