"""Decides whether a step of a live migration may still act, be it Gangway's migration or Nova's own.

A message can wait in a host's queue for half an hour, and Nova would carry it out whatever has
happened since. Most steps do not name their migration, so its source writes that into their context.
"""

from collections.abc import Mapping
from typing import Any

from nova import context as contexts
from nova import objects
from nova.compute import task_states
from nova.compute.manager import ComputeManager

from . import entries, history
from .records import Records

_STAMP = ", migration "
_ENDED = (*history.FAILED, "completed")


def stamp(context: contexts.RequestContext, instance: str, migration: str) -> None:
    """Names the migration in each message that is sent with this context.

    Nova's messages carry this field. Only its log reads it, and shows it as the instance.
    """
    context.resource_uuid = instance + _STAMP + migration


def stamped_migration(context: contexts.RequestContext) -> str:
    """Empty if it has no stamp."""
    return str(context.resource_uuid or "").partition(_STAMP)[2]


def why_late(
    manager: ComputeManager,
    step: str,
    context: contexts.RequestContext,
    arguments: Mapping[str, Any],
) -> str:
    """Empty if its migration is the instance's latest, names this host, and is due for that step."""
    here, uuid = manager.host, arguments["instance"].uuid
    migrations = history.find_migrations(instance_uuid=uuid)
    named = [each for each in migrations if _may_belong(each, context, arguments)]
    own = next((each for each in reversed(named) if _names_host(each, step, here)), None)
    if not own:
        return "its migration does not name this host"
    # While a migration is open, a rival that is bound to be refused does not count.
    is_open = own.status not in _ENDED
    if Records(manager, uuid, own.uuid).later() if is_open else own is not migrations[-1]:
        return "a later migration has begun"
    now = history.find_instance(contexts.get_admin_context(), uuid)
    if step not in entries.AT_SOURCE and now and now.host == here:
        return "the instance has come here in another way"
    return "" if _is_due(step, own, now) else f"its migration is {own.status}"


def _may_belong(
    migration: objects.Migration, context: contexts.RequestContext, arguments: Mapping[str, Any]
) -> bool:
    """A message that names none, as from a host without this driver, may belong to any."""
    data = arguments.get("migrate_data")
    if "migration_id" in arguments:
        return migration.id == int(arguments["migration_id"])
    if sent := arguments.get("migration") or (data and "migration" in data and data.migration):
        return bool(migration.uuid == sent.uuid)
    stamped = stamped_migration(context)
    return bool(migration.uuid == stamped if stamped else migration.is_live_migration)


def _names_host(migration: objects.Migration, step: str, host: str) -> bool:
    if step == "check_can_live_migrate_destination":  # the conductor is still choosing one
        return True
    named = migration.source_compute if step in entries.AT_SOURCE else migration.dest_compute
    return bool(named == host)


def _is_due(step: str, migration: objects.Migration, instance: objects.Instance | None) -> bool:
    status: str = migration.status
    if step in ("check_can_live_migrate_destination", "live_migration"):
        return status == "accepted"
    if step == "pre_live_migration":
        return status == "preparing"
    if step in entries.UNDOINGS:
        return status != "completed"
    if step == "post_live_migration_at_destination" and status in _ENDED:
        # The guest has moved, even if Nova has closed the migration since. In Nova's own migration
        # nothing else would record that.
        awaited = migration.source_compute, task_states.MIGRATING
        return bool(instance and (instance.host, instance.task_state) == awaited)
    return status not in _ENDED
