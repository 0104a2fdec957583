"""Refuses to start a guest that may run elsewhere, and to take an instance while cordoned."""

import functools
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from nova import context as contexts
from nova import exception, objects
from nova.compute.manager import ComputeManager
from nova.virt.libvirt.utils import get_instance_path

from . import history, peers
from .agent import Agent, AgentError

_CORDONED = "Gangway has cordoned this host since the scheduler chose it"

_Objection = Callable[[objects.Instance], str]  # empty if it has none


@dataclass(frozen=True)
class Admission:
    manager: ComputeManager
    agent: Agent

    def guard_arrivals(self, why_disks_are_in_the_way: _Objection) -> None:
        """Each of these steps comes after the instance's allocation in Placement.

        So a drain either finds that allocation, or has cordoned the host before it is asked here.
        With each step's exception Nova tidies up, and tries another host if it can.
        """
        tracker, driver = self.manager.rt, self.manager.driver
        # Only this one does not count as a failed build, for which the scheduler shuns a host.
        self._guard(
            tracker, "instance_claim", exception.GroupAffinityViolation, why_disks_are_in_the_way
        )
        self._guard(tracker, "rebuild_claim", exception.ComputeResourcesUnavailable)
        self._guard(tracker, "resize_claim", _leaving_state_as_it_is, why_disks_are_in_the_way)
        self._guard(driver, "check_can_live_migrate_destination", exception.MigrationPreCheckError)

    def _guard(
        self,
        owner: object,
        name: str,
        refusal: Callable[[str], Exception],
        objection: _Objection = lambda _: "",
    ) -> None:
        step = getattr(owner, name)

        @functools.wraps(step)
        def guarded(
            context: contexts.RequestContext, instance: objects.Instance, *rest: Any, **named: Any
        ) -> Any:
            if reason := _CORDONED if self._is_cordoned(instance) else objection(instance):
                raise refusal(reason)
            return step(context, instance, *rest, **named)

        setattr(owner, name, guarded)

    def _is_cordoned(self, instance: objects.Instance) -> bool:
        try:
            return not self.agent.call("may_arrive", instance=instance.uuid)["allowed"]
        except AgentError:  # no host is called safe before its service is disabled
            context = contexts.get_admin_context()
            return objects.Service.get_by_compute_host(context, self.manager.host).disabled

    def refuse_second_copy(self, instance: objects.Instance) -> None:
        if reason := self._why_it_may_run_elsewhere(instance):
            # After this exception alone, a failed evacuation leaves the instance's state as it was.
            raise exception.ComputeResourcesUnavailable(
                f"A second copy of the instance might run: {reason}"
            )

    def _why_it_may_run_elsewhere(self, instance: objects.Instance) -> str:
        departures = history.departures(instance)
        is_at_home = instance.host == self.manager.host
        reason = self._ask_ledger(instance, departures) if departures or not is_at_home else ""
        # libvirt does not start a domain that is still here while its move has no outcome.
        if not reason and not (
            is_at_home and instance.uuid in self.manager.driver.list_instance_uuids()
        ):
            reason = self._ask_destinations(instance, departures)
        current = history.find_instance(contexts.get_admin_context(), instance.uuid)
        has_moved = current and current.host != instance.host
        return f"it has moved to {current.host}" if has_moved else reason

    def _ask_ledger(self, instance: objects.Instance, departures: list[objects.Migration]) -> str:
        try:
            return self.agent.call("may_start", instance=instance.uuid, host=instance.host)[
                "reason"
            ]
        except AgentError as error:  # a dead Gangway must not stop the cloud
            may_have_left = any(each.status not in history.FAILED for each in departures)
            return str(error) if may_have_left else ""

    def _ask_destinations(
        self, instance: objects.Instance, departures: list[objects.Migration]
    ) -> str:
        """The store may have lost a move, and Nova writes a migration off once another follows."""
        for host, status in {each.dest_compute: each.status for each in departures}.items():
            runs = bool(host) and peers.runs_guest(self.manager, host, instance)
            if runs:
                return f"it runs on {host}"
            disks = peers.disks_on(self.manager, host, instance) if host and runs is False else runs
            if disks is None and status == "error" and self._would_get_blank_disks(instance):
                return f"{host} may have its local disks; if that is off, force its service down"
            if disks == "whole":
                return f"{host} has a copy of its local disks; see `gangway vm list`"
            if disks == "owned" and host != self.manager.host:
                return f"its local disks are on {host}; evacuate it to that host"
            if runs is None and status not in history.FAILED:
                return f"it may have moved to {host}; if that is off, force its service down"
        return ""

    def _would_get_blank_disks(self, instance: objects.Instance) -> bool:
        """An evacuation finds its folder only on shared storage."""
        return instance.host != self.manager.host and not Path(get_instance_path(instance)).exists()


def _leaving_state_as_it_is(reason: str) -> Exception:
    return exception.InstanceFaultRollback(exception.ComputeResourcesUnavailable(reason))
