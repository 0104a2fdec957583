"""Polls gangwayd, and ends the migrations and the deleted guests that their sources cannot."""

import itertools
import time
from collections.abc import Callable

from nova import context as contexts
from nova import objects, utils
from nova.compute import task_states, vm_states
from nova.compute.manager import ComputeManager
from nova.conf import CONF

from . import history, scheduler, threads
from .agent import VERSION, Agent, persist
from .block_migrations import BlockMigrations
from .departure import logging_failure
from .orphans import Orphans
from .ports import free_ports
from .repairs import Repairs

_POLL_SECONDS = 1
_POLLS_PER_SEARCH = 30  # each search is a query of Nova's database
_POLLS_PER_SWEEP = 5
_OUTAGE_SECONDS = 3600
_UNLIMITED_WITHOUT_EVENTLET = 5  # what Nova then makes of a limit of 0


def _most_migrations() -> int:
    """How many nova-compute runs at once, or 0 for any number."""
    may_have_real_threads = hasattr(utils, "concurrency_mode_threading")  # from 2025.2 on
    if may_have_real_threads and utils.concurrency_mode_threading():
        return CONF.max_concurrent_live_migrations or _UNLIMITED_WITHOUT_EVENTLET
    return CONF.max_concurrent_live_migrations


class Finisher:
    def __init__(
        self, manager: ComputeManager, agent: Agent, files: BlockMigrations, repairs: Repairs
    ) -> None:
        self._manager = manager
        self._driver = manager.driver
        self._agent = agent
        self._repairs = repairs
        self._folders, self._leftovers = files.folders, files.leftovers
        self._finishing: set[str] = set()
        self._adopted: set[str] = set()  # only saves repeating their repair

    def poll(self, node: str, report_busy: Callable[[], bool]) -> None:
        limit = _most_migrations()
        about = {"host": CONF.host, "node": node, "max_concurrent_live_migrations": limit}
        for count in itertools.count():
            reply = persist("poll", lambda: self._agent.call("poll", version=VERSION, **about))
            report_busy()
            for order in reply["finish"]:
                self._begin(self._finish, order["instance"], order["migration"], order["outcome"])
            for uuid in reply.get("deleted", ()):
                self._begin(self._end_deleted, uuid)
            if reply.get("has_questions"):
                self._begin(self._answer_questions, "the scheduler")
            if count % _POLLS_PER_SEARCH == 0:
                self._begin(lambda _: self._adopt_orphans(), "orphans")
            if count % _POLLS_PER_SWEEP == 0 and self._folders.instances():
                self._begin(lambda _: self._folders.remove_unused(), "folders")
            if count % _POLLS_PER_SWEEP == 0 and self._leftovers.instances():
                self._begin(lambda _: self._leftovers.sweep(), "leftovers")
            time.sleep(_POLL_SECONDS)

    def _begin(self, work: Callable[..., None], uuid: str, *rest: str) -> None:
        """One at a time for each instance. gangwayd asks again until it has been done."""

        def run() -> None:
            with logging_failure(f"finish with {uuid}"):
                work(uuid, *rest)
            self._finishing.remove(uuid)

        if uuid not in self._finishing:
            self._finishing.add(uuid)
            threads.spawn(run)

    def _answer_questions(self, _: str) -> None:
        scheduler.answer_questions(self._manager, self._agent)

    def _adopt_orphans(self) -> None:
        orphans = Orphans(self._manager, self._agent)
        for each in orphans.find():
            with logging_failure(f"adopt migration {each.uuid}"):
                if each.uuid not in self._adopted and (outcome := orphans.outcome(each)):
                    if outcome == "moved":
                        self._end_deleted(each.instance_uuid)
                    self._finish(each.instance_uuid, each.uuid, outcome)
                    self._adopted.add(each.uuid)

    def _end_deleted(self, uuid: str) -> None:
        """Nova tells no host of a deletion while it takes the instance's host for dead."""
        context = contexts.get_admin_context(read_deleted="yes")

        def end() -> None:
            instance = history.find_instance(context, uuid)
            if not instance:  # its rows have been archived
                self._driver._host.get_guest(objects.Instance(uuid=uuid)).poweroff()
            elif instance.deleted:
                self._manager._shutdown_instance(
                    context,
                    instance,
                    instance.get_bdms(),
                    notify=False,
                    try_deallocate_networks=False,
                )
            elif instance.vm_state == vm_states.SOFT_DELETED and not instance.task_state:
                self._driver.power_off(instance)

        utils.synchronized(uuid)(end)()
        for last in history.find_migrations(instance_uuid=uuid)[-1:]:
            free_ports(filter(None, [last.source_compute, last.dest_compute]))

    def _finish(self, uuid: str, migration: str, outcome: str) -> None:
        """Ends a migration whose source cannot."""
        context = contexts.get_admin_context()
        with logging_failure(f"undo the preparation for {uuid}"):
            instance = history.find_instance(context, uuid)
            is_open = instance and instance.host != CONF.host and history.unfinished(uuid=migration)
            if outcome == "stayed" and is_open and instance.task_state == task_states.MIGRATING:
                volumes = self._manager._get_instance_block_device_info(context, instance)
                self._driver.post_live_migration(
                    context, instance, volumes
                )  # only disconnects them
                self._driver.unplug_vifs(instance, instance.get_network_info())
        status = "completed" if outcome == "moved" else "error"
        if _is_scheduled(migration):
            return self._repairs.settle(uuid, migration, status, originals=None)

        def settle_for_the_conductor() -> None:
            if not _is_scheduled(migration):  # or it was only slow, and the source now has it
                self._repairs.settle(uuid, migration, status, originals=[])

        # The service whose outage has failed it may still be down.
        persist(f"settle the records of {uuid}", settle_for_the_conductor, _OUTAGE_SECONDS)


def _is_scheduled(migration: str) -> bool:
    return all(each.dest_compute for each in history.find_migrations(uuid=migration))
