"""Records the messages that a cloud's compute hosts get through RabbitMQ, and delivers them again."""

import json
import sys
import uuid

from nova_lab import packages
from nova_lab.site import CONTROLLER, PATIENCE


class QueueTap:
    def __init__(self, site):
        sys.path.append(str(packages.openstack() / packages.MODULES))
        import amqp

        self._message = amqp.Message
        self._connection = amqp.Connection(CONTROLLER)
        with site.in_core():
            self._connection.connect()
        self._channel = self._connection.channel()
        self._copies, self._replies = (
            self._channel.queue_declare(exclusive=True).queue for _ in range(2)
        )
        self._channel.basic_consume(self._replies, no_ack=True, callback=self._note_reply)
        for host in site.computes():
            self._channel.queue_bind(self._copies, "nova", f"compute.{host.name}")
        self._answered = set()

    def take(self):
        """Each message since the last call, with its routing key."""
        taken = []
        while copy := self._channel.basic_get(self._copies, no_ack=True):
            taken.append((copy.delivery_info["routing_key"], _opened(copy)))
        return taken

    def deliver(self, key, message):
        """Returns once its host has dealt with it. Even a cast is answered if it names a queue."""
        name = uuid.uuid4().hex
        fresh = message | {"_unique_id": name, "_msg_id": name, "_reply_q": self._replies}
        body = json.dumps({"oslo.version": "2.0", "oslo.message": json.dumps(fresh)})
        sent = self._message(body, content_type="application/json", content_encoding="utf-8")
        self._channel.basic_publish(sent, "nova", key)
        while name not in self._answered:
            self._connection.drain_events(PATIENCE)

    def _note_reply(self, reply):
        if (opened := _opened(reply)).get("ending"):
            self._answered.add(opened["_msg_id"])


def _opened(message):
    return json.loads(json.loads(message.body)["oslo.message"])
