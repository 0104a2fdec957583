"""Compares every party's records of one instance, whatever other instances do meanwhile."""

import re

from nova_case import within
from gangway_lab import libvirt_host, linux
from nova_lab.api import CINDER, NEUTRON, NOVA, PLACEMENT
from nova_lab.site import CONTROLLER

_ENDED = "completed", "done", "cancelled", "failed", "error", "confirmed", "reverted"


def differences(server):
    """What each party has, and what Nova's record of the instance calls for, where they differ."""
    site, get, migrations = server._site, server._api.get, server.migrations()
    status, task, host = server.state()
    home = [host] if host else []
    consumers = {each["uuid"]: "migration" for each in migrations} | {server.id: "instance"}
    shares = [
        (each["name"], consumers[consumer], share["resources"].get("VCPU"))
        for each in get(PLACEMENT, "/resource_providers")["resource_providers"]
        for held in [get(PLACEMENT, f"/resource_providers/{each['uuid']}/allocations")]
        for consumer, share in held["allocations"].items()
        if consumer in consumers
    ]
    state = {"ACTIVE": "running", "RESCUE": "running", "PAUSED": "paused"}.get(status, "shut off")
    domains = server.in_libvirt()
    pairs = {
        "task": (task, None),
        "open migrations": ([m["status"] for m in migrations if m["status"] not in _ENDED], []),
        "placement": (shares, [(each, "instance", 1) for each in home]),
        "libvirt": (domains, dict.fromkeys(home, state)),
    }
    ports = get(NEUTRON, f"/v2.0/ports?device_id={server.id}")["ports"]
    client = site.on_controller, "mariadb", "--no-defaults", "-Nh", CONTROLLER, "neutron"
    for port in (each["id"] for each in ports):
        query = (
            f"SELECT host, status FROM ml2_port_bindings WHERE port_id = '{port}' AND host != ''"
        )
        rows = [row.split("\t") for row in linux.tool(*client, script=query).splitlines()]
        pairs[f"port {port}"] = rows, [[each, "ACTIVE"] for each in home]
    mapped = get(NOVA, f"/servers/{server.id}/os-volume_attachments")["volumeAttachments"]
    attachments = get(CINDER, f"/attachments?instance_id={server.id}")["attachments"]
    pairs["attachments"] = (
        {each["id"] for each in attachments if each["instance"] == server.id},
        {each["attachment_id"] for each in mapped},
    )
    volumes = {each["volumeId"] for each in mapped}
    for volume in volumes:
        attached = get(CINDER, f"/volumes/{volume}")["volume"]["attachments"]
        pairs[f"volume {volume}"] = [each["host_name"] for each in attached], home
    if host in domains and status != "RESCUE":
        for form in ([], ["--inactive"]):
            xml = libvirt_host.virsh(site.lab.host(host), "dumpxml", server.domain, *form)
            pairs[f"disks {form}"] = set(re.findall("<serial>(.*)</serial>", xml)), volumes
            macs = set(re.findall("<mac address='(.*)'", xml))
            pairs[f"interfaces {form}"] = macs, {each["mac_address"] for each in ports}
    return {party: pair for party, pair in pairs.items() if pair[0] != pair[1]}


def lasting_differences(server, seconds=60):
    within(seconds, lambda: not server.task(), rest=2)
    return {} if within(30, lambda: not differences(server), rest=5) else differences(server)
