"""An order to the compute manager, and the notes of those that wait for a move.

Nova's queue forgets an order on delivery, so a restart would lose one that waits.
"""

import uuid
from dataclasses import dataclass
from typing import Any

from nova import context as contexts
from nova.objects.base import NovaObjectSerializer
from oslo_serialization import jsonutils
from oslo_utils import timeutils

from . import entries, history
from .departure import logging_failure
from .notes import Notes

_RESTART_SECONDS = 60  # after which Nova takes a silent nova-compute for dead, by default


@dataclass(frozen=True)
class Order:
    name: str
    context: contexts.RequestContext
    arguments: dict[str, Any]

    def is_overtaken(self) -> bool:
        """Whether its instance has been deleted, reset or built anew since it was given."""
        then = self.arguments["instance"]
        now = history.find_instance(contexts.get_admin_context(), then.uuid)
        if not now or history.evacuations(instance_uuid=then.uuid):
            return True
        return now.launched_at != then.launched_at or then.task_state not in (None, now.task_state)

    def has_expired(self) -> bool:
        """Whether its move ended long ago. The owner has then seen it fail, and used the guest."""
        then = self.arguments["instance"]
        return self.name in entries.PERISHABLE and all(
            each.status not in history.UNFINISHED
            and timeutils.is_older_than(each.updated_at or each.created_at, _RESTART_SECONDS)
            for each in history.find_migrations(instance_uuid=then.uuid, source_compute=then.host)
        )


@dataclass(frozen=True)
class WaitingOrders:
    notes: Notes

    def all(self) -> dict[str, Order]:
        """By the name of its note."""
        found = {}
        for key, name, sender, arguments in map(jsonutils.loads, self.notes.all()):
            context = contexts.RequestContext.from_dict(sender)
            read = NovaObjectSerializer().deserialize_entity(context, arguments)
            found[key] = Order(name, context, read)
        return found

    def add(self, order: Order) -> str:
        key = str(uuid.uuid4())
        with logging_failure(f"note {order.name}"):  # a full disk must not refuse a deletion
            arguments = NovaObjectSerializer().serialize_entity(order.context, order.arguments)
            note = [key, order.name, order.context.to_dict(), arguments]
            self.notes.save(key, jsonutils.dumps(note))
        return key

    def drop(self, key: str) -> None:
        with logging_failure(f"drop the note {key}"):
            self.notes.drop(key)
