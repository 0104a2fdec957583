"""Finds the migrations to this host whose source has gone, and which Gangway's store has lost.

Nobody else would end them. It needs only Nova's records, and what this host has.
"""

import functools
from collections.abc import Iterator
from dataclasses import dataclass

from nova import context as contexts
from nova import objects
from nova.compute.manager import ComputeManager

from . import history, peers
from .agent import Agent, Claim


@dataclass(frozen=True)
class Orphans:
    manager: ComputeManager
    agent: Agent

    def find(self) -> Iterator[objects.Migration]:
        """Nova gives an open migration the status `error` once an evacuation has been tried."""
        here, statuses = self.manager.host, ["accepted", *history.UNFINISHED, "error"]
        is_gone = functools.cache(lambda host: peers.is_gone(self.manager, host))
        for each in history.find_migrations(host=here, status=statuses):
            # Only Nova's own migrations report their memory.
            if each.is_live_migration and each.dest_compute == here and not each.memory_total:
                if is_gone(each.source_compute):
                    yield each

    def outcome(self, migration: objects.Migration) -> str:
        """Empty while the coordinator, `gangway vm settle` or another host may yet end it."""
        uuid, source = migration.instance_uuid, migration.source_compute
        if not self.agent.call("may_start", instance=uuid, host=source)["allowed"]:
            return ""
        if Claim(self.agent, uuid, migration.uuid).is_known():
            return ""
        is_here = uuid in self.manager.driver.list_instance_uuids()
        # These are read last, since an evacuation has its record before it brings a domain here.
        later = history.later_than(migration)
        instance = history.find_instance(contexts.get_admin_context(), uuid)
        if any(each.status in history.EVACUATING for each in later if not each.is_live_migration):
            return ""
        if not instance:
            return "moved" if is_here else "stayed"
        if instance.host == self.manager.host:
            return "stayed" if later or history.is_launched_after(instance, migration) else "moved"
        if is_here:
            return "moved" if instance.host == source else ""
        if any(each.migration_type != "evacuation" for each in later):
            return ""
        # Another attempt may have moved it, whatever status that has by now.
        others = {each.dest_compute for each in history.departures(instance)}
        for host in others - {self.manager.host, None}:
            if peers.runs_guest(self.manager, host, instance) is not False:
                return ""
        return "stayed"
