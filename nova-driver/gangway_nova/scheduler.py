"""Puts a dry run's questions to Nova's scheduler. They claim nothing, and change no record."""

import logging

from nova import context as contexts
from nova import exception, objects
from nova.compute.manager import ComputeManager

from .agent import Agent

_log = logging.getLogger(__name__)


def answer_questions(manager: ComputeManager, agent: Agent) -> None:
    """Returns once gangwayd has no more."""
    question = agent.call("question")
    while question:
        answer: bool | str
        try:
            answer = _accepts_any(manager, question["instance"], question["hosts"])
        except Exception as error:  # as in a cell that may not call the services above it
            _log.warning("Could not ask the scheduler about %s: %r", question["instance"], error)
            answer = repr(error)
        question = agent.call("question", id=question["id"], answer=answer)


def _accepts_any(manager: ComputeManager, uuid: str, hosts: list[str]) -> bool:
    """The request is that which Nova's conductor makes for a live migration."""
    context = contexts.get_admin_context()
    request = objects.RequestSpec.get_by_instance_uuid(context, uuid)
    request.reset_forced_destinations()
    request.num_instances = 1
    request.instance_group = None  # the plan knows where its members are going to be
    request.ensure_network_information(objects.Instance.get_by_uuid(context, uuid, ["info_cache"]))
    of_ports = manager.network_api.get_requested_resource_for_instance(context, uuid)
    request.requested_resources, request.request_level_params = of_ports
    if len(hosts) == 1:  # Placement then looks at no other
        request.requested_destination = objects.Destination(host=hosts[0])
    else:
        services = objects.ServiceList.get_by_binary(context, "nova-compute", True)
        request.ignore_hosts = sorted({each.host for each in services} - set(hosts))
    try:
        # Without a list of instances, the scheduler makes no allocation.
        manager.query_client.select_destinations(context, request, None, return_objects=True)
    except exception.NoValidHost:
        return False
    return True
