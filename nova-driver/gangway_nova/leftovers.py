"""Removes the half-copied disks that a failed migration of Nova's own has left on this host.

Nova leaves that to its rollback, which is ignored if it comes late, and which deletes nothing while
gangwayd is silent. An evacuation or an unshelving would boot from such a folder.
"""

import json
import logging
import shutil
from pathlib import Path

from nova import context as contexts
from nova import objects, utils
from nova.compute.manager import ComputeManager
from nova.virt.libvirt.utils import get_instance_path

from . import history
from .departure import logging_failure
from .folders import FolderInUse, FoldersInMoves, rescue_spare_copies
from .notes import Notes, exists

_log = logging.getLogger(__name__)


class Leftovers:
    """Each folder that such a migration makes here has a note, until it is gone or in use."""

    def __init__(self, manager: ComputeManager, folders: FoldersInMoves, notes: Notes) -> None:
        self._manager = manager
        self._folders = folders
        self._notes = notes

    def add(self, instance: objects.Instance, migration: str) -> None:
        """Before Nova makes the folder."""
        if not exists(folder := Path(get_instance_path(instance))):  # or it is somebody else's
            self._notes.save(instance.uuid, json.dumps([instance.uuid, migration, str(folder)]))

    def instances(self) -> list[str]:
        return [json.loads(note)[0] for note in self._notes.all()]

    def sweep(self) -> None:
        for uuid in self.instances():
            with logging_failure(f"remove what Nova's migration of {uuid} has left"):
                utils.synchronized(uuid)(self.remove)(uuid)

    def remove(self, uuid: str, is_needed: bool = False) -> None:
        """Raises if the folder is due to go, but may not yet.

        Call it under Nova's lock of the instance, or in the step with which that arrives here.
        `is_needed` says that a later migration is coming here. Nova may never close the noted one.
        """
        with self._folders.locked(uuid):
            for each, migration, folder in map(json.loads, self._notes.all()):
                if each == uuid and (is_needed or self._folders.has_ended(uuid, migration, "")):
                    if self._is_left(uuid, migration, Path(folder)):
                        self._delete(uuid, Path(folder))
                    self._notes.drop(uuid)

    def _is_left(self, uuid: str, migration: str, folder: Path) -> bool:
        instance = history.find_instance(contexts.get_admin_context(), uuid)
        if not exists(folder) or (instance and instance.host == self._manager.host):
            return False
        return not history.find_migrations(uuid=migration, status="completed")

    def _delete(self, uuid: str, folder: Path) -> None:
        if self._folders.is_involved(uuid, folder):
            raise FolderInUse(f"{folder} stays, since a move of Gangway's has used it")
        self._folders.require_settled(uuid)
        self._folders.require_no_move(uuid, self._manager.host)
        if uuid in self._manager.driver.list_instance_uuids():  # it may have arrived after all
            raise FolderInUse(f"{folder} stays, since libvirt has its domain")
        rescue_spare_copies(folder)
        shutil.rmtree(folder)
        _log.info("Removed %s, which Nova's own migration has left behind", folder)
