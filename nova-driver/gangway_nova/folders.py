"""Removes the folder of an instance from the host that has lost it in one of Gangway's moves.

Nova would delete it with all that it has, on a message that may come late. Here no disk is ever
deleted. gangwayd takes their names from a loser's disks, so a folder that still has a disk stays.
"""

import contextlib
import json
import logging
from collections.abc import Iterator
from pathlib import Path

from nova import context as contexts
from nova import objects, utils
from nova.compute.manager import ComputeManager
from nova.virt.libvirt.utils import get_instance_path
from oslo_concurrency import lockutils

from . import history
from .agent import Agent
from .departure import logging_failure
from .notes import Notes, exists, names_in, sync

OWN_PREFIX = ".gangway"  # see src/disks/custody.h for these two
_SET_ASIDE = (".old", ".kept", ".hint")
_REMADE_BY_NOVA = ("disk.info", "disk.config")
_LOCK = "gangway-folder-{}"
_LOCK_OF_NEW_NOTES = "gangway-folders"
_ENDED = ("completed", "done", "confirmed", "reverted")

_log = logging.getLogger(__name__)


class FolderInUse(Exception):
    """It has a disk that may be the instance's only one, or whose move has not been settled."""


def _is_spare(name: str) -> bool:
    return name.startswith(OWN_PREFIX) and name.endswith(_SET_ASIDE)


def _is_disk(name: str) -> bool:
    return name.startswith("disk") and name not in _REMADE_BY_NOVA


def rescue_spare_copies(folder: Path) -> None:
    """They go one folder up, where gangwayd still finds them."""
    for name in filter(_is_spare, names_in(folder)):
        with contextlib.suppress(FileNotFoundError):  # it has just expired
            (folder / name).rename(folder.parent / name)
        sync(folder.parent)


def _require_no_disks(folder: Path, names: list[str]) -> None:
    for name in names:
        if (name.startswith(OWN_PREFIX) and not _is_spare(name)) or _is_disk(name):
            raise FolderInUse(f"{folder} stays, since it has {name}")


def remove_folder(folder: Path) -> None:
    if not exists(folder):
        return
    names = [name for name in names_in(folder) if not _is_spare(name)]
    _require_no_disks(folder, names)
    rescue_spare_copies(folder)
    for name in names:
        (folder / name).unlink()
    folder.rmdir()


class FoldersInMoves:
    """The folders of this host's moves, at either end. Each has a note until its move has ended."""

    def __init__(self, manager: ComputeManager, agent: Agent, notes: Notes) -> None:
        self._manager = manager
        self._agent = agent
        self._notes = notes

    def add(self, instance: objects.Instance, migration: str) -> None:
        note = [instance.uuid, migration, get_instance_path(instance)]
        with lockutils.lock(_LOCK_OF_NEW_NOTES):
            self._notes.save(instance.uuid, json.dumps(note))

    @contextlib.contextmanager
    def locked(self, uuid: str) -> Iterator[None]:
        """Meanwhile nothing of that instance's is removed."""
        with lockutils.lock(_LOCK.format(uuid)):
            yield

    @contextlib.contextmanager
    def without_new_moves(self) -> Iterator[None]:
        with lockutils.lock(_LOCK_OF_NEW_NOTES):
            yield

    def instances(self) -> list[str]:
        return [json.loads(note)[0] for note in self._notes.all()]

    def is_involved(self, uuid: str, folder: Path) -> bool:
        """Whether Gangway has a part in that instance's folder. This needs no running gangwayd."""
        names = names_in(folder)
        return (
            uuid in self.instances()
            or self._agent.has_claimed(uuid)
            or any(name.startswith(OWN_PREFIX) and not _is_spare(name) for name in names)
        )

    def require_settled(self, uuid: str) -> None:
        """Asks gangwayd about this host. Raises AgentError without an answer."""
        if self._agent.is_moving_here(uuid):
            raise FolderInUse(f"this host has not settled a move of {uuid}")

    def require_no_move(self, uuid: str, host: str) -> None:
        """Asks the ledger about an instance that Nova has on `host`. Likewise."""
        if not self._agent.call("may_start", instance=uuid, host=host)["allowed"]:
            raise FolderInUse(f"Gangway has not ended a move of {uuid}")

    def require_no_disks(self, instance: objects.Instance) -> None:
        """In a folder that a move has used. This needs no running gangwayd."""
        if instance.uuid in self.instances():
            folder = Path(get_instance_path(instance))
            _require_no_disks(folder, names_in(folder))

    def has_received_disks(self, instance: objects.Instance) -> bool:
        """Whether a move has brought disks here that Nova does not know of."""
        noted = [note[1] for note in map(json.loads, self._notes.all()) if note[0] == instance.uuid]
        return bool(self.disks_of(instance)) and any(
            each.dest_compute == self._manager.host
            for migration in noted
            for each in history.find_migrations(uuid=migration)
        )

    def disks_of(self, instance: objects.Instance) -> str:
        """What a move has brought here of an instance that Nova has on another host.

        "owned" after `gangway vm settle` has chosen this host, "whole" until then, or nothing.
        """
        if instance.host == self._manager.host or instance.uuid not in self.instances():
            return ""
        names = names_in(Path(get_instance_path(instance)))
        if any(name.startswith(OWN_PREFIX) and not _is_spare(name) for name in names):
            return "whole" if any(name.endswith(".whole") for name in names) else ""
        return "owned" if any(map(_is_disk, names)) else ""

    def remove_unused(self) -> None:
        for uuid in self.instances():
            with logging_failure(f"remove the folder of {uuid}"):
                with contextlib.suppress(FolderInUse):
                    self.remove_if_unused(uuid)

    def remove_if_unused(self, uuid: str, for_migration: str = "") -> None:
        """Under Nova's lock of the instance, which a build or an evacuation holds too."""

        def remove() -> None:
            with self.locked(uuid):
                for each, migration, folder in map(json.loads, self._notes.all()):
                    if each == uuid and self.has_ended(uuid, migration, for_migration):
                        self._remove(uuid, Path(folder))

        if uuid in self.instances():
            utils.synchronized(uuid)(remove)()

    def has_ended(self, uuid: str, migration: str, next_one: str) -> bool:
        """Also whatever else involves this host, but for `next_one`."""
        here = self._manager.host
        return not any(
            each.uuid == migration or here in (each.source_compute, each.dest_compute)
            for each in history.find_migrations(instance_uuid=uuid)
            if each.status not in (*_ENDED, *history.FAILED) and each.uuid != next_one
        )

    def _remove(self, uuid: str, folder: Path) -> None:
        if not exists(folder):
            return self._notes.drop(uuid)
        if self._agent.has_claimed(uuid):
            raise FolderInUse(f"{folder} stays, since this host has not ended its migration")
        here = self._manager.host
        instance = history.find_instance(contexts.get_admin_context(), uuid)
        if not instance or instance.host != here:
            self.require_settled(uuid)
            self.require_no_move(uuid, here)
            if uuid in self._manager.driver.list_instance_uuids():
                raise FolderInUse(f"{folder} stays, since libvirt has its domain")
            remove_folder(folder)
            _log.info("Removed %s, which a migration has left behind", folder)
        self._notes.drop(uuid)
