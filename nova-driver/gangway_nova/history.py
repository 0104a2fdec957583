"""Reads what Nova's database says now of an instance and its migrations."""

from typing import Any

from nova import context as contexts
from nova import exception, objects

UNFINISHED = ["queued", "preparing", "running"]  # and known to its source
FAILED = ("error", "failed", "cancelled")
EVACUATING = ("accepted", "pre-migrating")
_ARRIVED = ("completed", "done", "finished", "confirming", "confirmed", "reverted")


def find_instance(context: contexts.RequestContext, uuid: str) -> Any:
    """None if it has been deleted."""
    try:
        details = ["flavor", "info_cache", "metadata", "system_metadata", "migration_context"]
        return objects.Instance.get_by_uuid(context, uuid, expected_attrs=details)
    except exception.InstanceNotFound:
        return None


def find_migrations(**filters: object) -> list[objects.Migration]:
    """The oldest comes first. Those of deleted instances are included."""
    context = contexts.get_admin_context(read_deleted="yes")
    return sorted(objects.MigrationList.get_by_filters(context, filters), key=lambda each: each.id)


def unfinished(**filters: object) -> list[objects.Migration]:
    return find_migrations(migration_type="live-migration", status=UNFINISHED, **filters)


def evacuations(**filters: object) -> list[objects.Migration]:
    """Those that are under way."""
    return find_migrations(migration_type="evacuation", status=list(EVACUATING), **filters)


def later_than(migration: objects.Migration) -> list[objects.Migration]:
    """The instance's later migrations of any kind, but for those that have failed."""
    history = find_migrations(instance_uuid=migration.instance_uuid)
    return [each for each in history if each.id > migration.id and each.status not in FAILED]


def is_launched_after(instance: objects.Instance, migration: objects.Migration) -> bool:
    """An unshelving leaves no other trace."""
    return bool(instance.launched_at and instance.launched_at > migration.created_at)


def departures(instance: objects.Instance) -> list[objects.Migration]:
    """The live migrations that have tried to take it from instance.host since it came there."""
    history = find_migrations(instance_uuid=instance.uuid)
    last = max((each.id for each in history if each.status in _ARRIVED), default=0)
    return [
        each
        for each in history
        if each.id >= last and each.is_live_migration and each.source_compute == instance.host
        if not is_launched_after(instance, each)
    ]


def cut_short(instance: str, source: str) -> list[objects.Migration]:
    """Those that a restart of their source may have left undone.

    A preparation that has failed or was aborted has its status before its repair.
    """
    history = find_migrations(instance_uuid=instance)
    return [
        each
        for each in history
        if each.is_live_migration and each.source_compute == source and each.dest_compute
        if each.status in UNFINISHED or (each.status in FAILED and each is history[-1])
    ]
