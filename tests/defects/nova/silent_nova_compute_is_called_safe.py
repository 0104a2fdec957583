"""A host's nova-compute has hung for over two minutes. Nova is building an instance there.
The host is drained, and then nova-compute goes on.

Control: it has hung for only ten seconds when the drain starts.
"""

# Slow: it starts a cloud of its own.

import signal

import os
import time

from nova_case import Command, gangway, main, need, pids_of, within
from gangway_lab import libvirt_host
from nova_lab import instances
from nova_lab.api import Api, NEUTRON, NOVA, PLACEMENT
from moves import service_of


def case(site, has_trigger):
    api, host = Api(site), "r01-h02"
    need("the driver", lambda: "(nova): no nova-compute" not in gangway(site, "doctor")[1])
    (nova,) = pids_of(site, host, "nova.cmd.compute")
    log = site.lab.host(host).home / "gangwayd.log"
    known = len(log.read_text())
    os.kill(nova, signal.SIGSTOP)
    try:
        network = api.get(NEUTRON, "/v2.0/networks")["networks"][0]["id"]
        request = {
            "flavorRef": instances._FLAVOR,
            "imageRef": instances._IMAGE,
            "networks": [{"uuid": network}],
        }
        made = api.create(NOVA, "/servers", name="late", host=host, **request)["id"]
        status = lambda: api.get(NOVA, f"/servers/{made}")["server"]["status"]
        need("its allocation", lambda: api.get(PLACEMENT, f"/allocations/{made}")["allocations"])
        within(135 if has_trigger else 10, lambda: "driver has gone" in log.read_text()[known:])
        time.sleep(3)  # for the coordinator to hear of that
        drain = Command(site, "drain", host)
        is_safe, then = drain.end(100) == 0, (status(), service_of(site, host)["status"])
    finally:
        os.kill(nova, signal.SIGCONT)
    if is_safe:
        within(100, lambda: status() != "BUILD")
        runs = libvirt_host.virsh(site.lab.host(host), "list", "--name").split()
        return (
            f"{drain.text().splitlines()[-1]!r} came while the instance was in {then[0]} with an allocation there,"
            f" and the compute service was {then[1]}. Now it is {status()}, and the host runs {runs}"
        )


main(case)
