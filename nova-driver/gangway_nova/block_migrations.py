"""Changes what Nova does with files in Gangway's migrations between hosts that share no folder.

gangwayd copies the disks, their bases and the config drive, under the cap. So Nova makes none of
them at the destination, and deletes none at either end: see folders.py.
"""

import contextlib
import functools
import logging
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

from nova import context as contexts
from nova import exception, objects, utils
from nova.compute import task_states
from nova.compute.manager import ComputeManager
from nova.conf import CONF
from nova.virt.libvirt.utils import fetch_raw_image, get_instance_path

from . import history, steps
from .agent import REQUEST_ID_PREFIX, Agent, AgentError, persist
from .blanks import merge_blank_bases
from .departure import Departure, logging_failure
from .folders import (
    OWN_PREFIX,
    FolderInUse,
    FoldersInMoves,
    remove_folder,
    rescue_spare_copies,
)
from .leftovers import Leftovers
from .notes import Notes, exists, names_in

_OF_FILES = ("default", "qcow2", "flat", "raw")  # Nova's images_type
_SETTLING_SECONDS = 20  # for the last attempt to leave its folder
_ANSWER_SECONDS = 30  # for gangwayd to restart
_ROLLBACK = "rollback_live_migration_at_destination"

_log = logging.getLogger(__name__)


def _is_gangways(context: contexts.RequestContext) -> bool:
    return bool(context.global_id.startswith(REQUEST_ID_PREFIX))


def _shares_folder(data: Any) -> bool:
    return not data or "is_shared_instance_path" not in data or data.is_shared_instance_path


class BlockMigrations:
    def __init__(
        self,
        manager: ComputeManager,
        agent: Agent,
        notes: Path,
        departures_of: Callable[[str], list[Departure]],
    ) -> None:
        self._manager = manager
        self._driver = manager.driver
        self._agent = agent
        self._departures_of = departures_of
        self.folders = FoldersInMoves(manager, agent, Notes(notes / "folders"))
        self.leftovers = Leftovers(manager, self.folders, Notes(notes / "leftovers"))

    def install(self) -> None:
        def wrap(owner: object, name: str, wrapper: Callable[..., Any]) -> None:
            setattr(owner, name, functools.partial(wrapper, getattr(owner, name)))

        wrap(self._manager, "_do_pre_live_migration_from_source", self._ask_to_prepare)
        wrap(self._manager, "_rollback_live_migration", self._roll_back)
        wrap(self._driver, "delete_instance_files", self._delete_files)
        wrap(self._driver, "manage_image_cache", self._clean_image_cache)
        wrap(self._driver, _ROLLBACK, self._roll_back_here)

    def _clean_image_cache(
        self,
        novas_own: Callable[..., None],
        context: contexts.RequestContext,
        instances: Iterable[objects.Instance],
    ) -> None:
        """Nova would delete an arriving instance's base, and touch the others, which aborts moves."""
        with self.folders.without_new_moves():
            if moving := self.folders.instances():
                _log.warning(
                    "The image cache is left alone until the moves of %s have ended", moving
                )
                return
            # One may have arrived since Nova has listed them.
            here = objects.InstanceList.get_by_host(context, self._manager.host)
            novas_own(context, list({each.uuid: each for each in (*here, *instances)}.values()))

    # ---- At the source

    def _ask_to_prepare(
        self,
        novas_own: Callable[..., Any],
        context: contexts.RequestContext,
        dest: str,
        instance: objects.Instance,
        block_migration: bool,
        migration: objects.Migration,
        data: Any,
        mappings: "objects.BlockDeviceMappingList",
    ) -> Any:
        if _is_gangways(context) and not _shares_folder(data):
            try:
                with self.folders.locked(instance.uuid):
                    self.folders.add(instance, migration.uuid)
                guest = self._driver._host.get_guest(instance)
                merge_blank_bases(guest, functools.partial(self._go_on_merging, instance.uuid))
            except Exception:
                undo = self._manager._cleanup_pre_live_migration
                undo(context, dest, instance, migration, data, mappings)
                raise
        return novas_own(context, dest, instance, block_migration, migration, data, mappings)

    def _go_on_merging(self, uuid: str, has_advanced: bool) -> bool:
        """A large disk takes minutes. No order waits for that, and no drain gives up."""
        if has_advanced:
            with contextlib.suppress(AgentError):
                self._agent.call("working", instance=uuid)
        return uuid not in self._driver._busy

    def _roll_back(
        self,
        novas_own: Callable[..., None],
        context: contexts.RequestContext,
        instance: objects.Instance,
        dest: str,
        migrate_data: Any = None,
        *rest: Any,
        **named: Any,
    ) -> None:
        """As on shared storage. The destination removes its folder itself, once that is safe."""
        if not _shares_folder(migrate_data):
            if _is_gangways(context) or self._departures_of(instance.uuid):
                migrate_data.is_shared_instance_path = migrate_data.is_shared_block_storage = True
            else:  # Nova leaves this to the destination, which ignores a message that comes late
                with logging_failure(f"delete the bindings of {instance.uuid} on {dest}"):
                    self._delete_bindings(context, instance, dest, migrate_data.migration)
        novas_own(context, instance, dest, migrate_data, *rest, **named)

    def _delete_bindings(
        self,
        context: contexts.RequestContext,
        instance: objects.Instance,
        dest: str,
        migration: objects.Migration,
    ) -> None:
        """A source that wakes up late may find that the instance has been evacuated to `dest`."""
        now = history.find_instance(contexts.get_admin_context(), instance.uuid)
        if now and now.host == self._manager.host and not history.later_than(migration):
            network = self._manager.network_api
            network.setup_networks_on_host(context, instance, host=dest, teardown=True)

    def _delete_files(self, novas_own: Callable[..., bool], instance: objects.Instance) -> bool:
        """A deletion or an evacuation that has waited for a move's outcome may take the disks.

        Nova's own migration needs no gangwayd to delete a folder in which Gangway has no part.
        """
        folder, departures = Path(get_instance_path(instance)), self._departures_of(instance.uuid)
        is_deleted = instance.deleted or instance.task_state == task_states.DELETING
        try:
            keeps_disks = not all(each.may_move for each in departures)
            if not is_deleted and (departures or self.folders.is_involved(instance.uuid, folder)):
                self.folders.require_settled(instance.uuid)
                keeps_disks |= self.folders.has_received_disks(instance)
            if keeps_disks:
                remove_folder(folder)
                return True
            rescue_spare_copies(folder)
        except (FolderInUse, AgentError, OSError) as error:
            _log.error("The files of %s are not removed: %s", instance.uuid, error)
            return False
        return novas_own(instance)

    # ---- At the destination

    def _roll_back_here(
        self,
        novas_own: Callable[..., None],
        context: contexts.RequestContext,
        instance: objects.Instance,
        *rest: Any,
        **named: Any,
    ) -> None:
        """After Nova's own migration. It deletes the domain, and even a folder that was there before.

        The gate has let it pass, but Neutron may have held it up since.
        """
        arguments = named | {"instance": instance}
        with self.folders.locked(instance.uuid):
            try:
                ask = functools.partial(self._why_in_use, context, arguments)
                reason = persist(f"ask about the files of {instance.uuid}", ask, _ANSWER_SECONDS)
            except Exception as error:
                reason = str(error)
            if reason:
                _log.error("The rollback leaves the files of %s alone: %s", instance.uuid, reason)
            else:
                novas_own(context, instance, *rest, **named)

    def _why_in_use(self, context: contexts.RequestContext, arguments: dict[str, Any]) -> str:
        instance = arguments["instance"]
        if not _shares_folder(arguments.get("migrate_data")):
            folder = Path(get_instance_path(instance))
            has_spares = any(name.startswith(OWN_PREFIX) for name in names_in(folder))
            if has_spares or self.folders.is_involved(instance.uuid, folder):
                return "a move of Gangway's has used its folder"
            try:
                self.folders.require_settled(instance.uuid)
                self.folders.require_no_move(instance.uuid, instance.host)
            except FolderInUse as error:
                return str(error)
        return steps.why_late(self._manager, _ROLLBACK, context, arguments)

    def clear_for_evacuation(self, uuid: str) -> None:
        """Under Nova's lock of the instance."""
        try:
            self.leftovers.remove(uuid, is_needed=True)
        except (FolderInUse, AgentError) as error:
            raise exception.ComputeResourcesUnavailable(
                f"A failed migration has left half-copied disks on this host: {error}"
            ) from error

    def why_disks_are_in_the_way(self, instance: objects.Instance) -> str:
        """For an unshelving or a cold migration to this host. Empty if the instance may come.

        Nova keeps each disk that it finds in the folder, be it half-copied or out of date.
        """
        if instance.host == self._manager.host:
            return ""
        try:
            self.leftovers.remove(instance.uuid, is_needed=True)
            self.folders.require_no_disks(instance)
        except (FolderInUse, AgentError) as error:
            return f"An earlier migration has left disks of the instance on this host: {error}"
        return ""

    @contextlib.contextmanager
    def preparing(
        self,
        context: contexts.RequestContext,
        instance: objects.Instance,
        migration: str,
        data: Any,
    ) -> Iterator[None]:
        """Surrounds Nova's preparation, which refuses a folder that exists."""
        if _shares_folder(data):
            yield
            return
        remove = functools.partial(self.folders.remove_if_unused, instance.uuid, migration)
        persist(f"remove an earlier folder of {instance.uuid}", remove, _SETTLING_SECONDS)
        if instance.uuid in self.leftovers.instances():
            utils.synchronized(instance.uuid)(self.leftovers.remove)(instance.uuid, is_needed=True)
        if not _is_gangways(context):
            self.leftovers.add(instance, migration)
            yield
            return
        with self.folders.locked(instance.uuid):
            if not exists(Path(get_instance_path(instance))):  # or it is somebody else's
                self.folders.add(instance, migration)
            if data.block_migration:
                yield from self._prepare_without_disks(context, instance, data)
            else:
                yield

    def _prepare_without_disks(
        self,
        context: contexts.RequestContext,
        instance: objects.Instance,
        data: Any,
    ) -> Iterator[None]:
        if CONF.libvirt.images_type not in _OF_FILES:
            raise exception.MigrationError(
                reason=f"Gangway moves no local disks of the images_type {CONF.libvirt.images_type}"
            )
        data.is_shared_block_storage = True  # so Nova makes only the folder and its disk.info
        try:
            yield
        finally:
            data.is_shared_block_storage = False
        self._driver._ensure_console_log_for_instance(instance)
        # As when Nova starts it. Nova's way for a migration takes these for disks, and may refuse.
        for name, image in (("kernel", instance.kernel_id), ("ramdisk", instance.ramdisk_id)):
            if image and instance.kernel_id:
                path = Path(get_instance_path(instance), name)
                fetch_raw_image(context, str(path), image, instance.trusted_certs)
