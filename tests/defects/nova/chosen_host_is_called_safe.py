"""Nova's scheduler has chosen a host for a new instance, and its claim in Placement is slow.
The host is drained meanwhile.

Control: the host is uncordoned before the claim, and must then take the instance.
"""

# Slow: it starts a cloud of its own.

import signal
import subprocess

from nova_case import Command, NoCase, gangway, main, need, say
from gangway_lab import libvirt_host, linux, processes
from nova_lab import instances
from nova_lab.api import Api, NOVA
from nova_lab.site import CONTROLLER


def case(site, has_trigger):
    api, host = Api(site), "r01-h02"
    need("the driver", lambda: "(nova): no nova-compute" not in gangway(site, "doctor")[1])
    client = site.on_controller, "mariadb", "--no-defaults", "-nNh", CONTROLLER, "placement"
    with subprocess.Popen(client, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as lock:
        lock.stdin.write(b"LOCK TABLES consumers WRITE; SELECT 1;\n")
        lock.stdout.readline()
        request = {"flavorRef": instances._FLAVOR, "imageRef": instances._IMAGE, "networks": "none"}
        made = api.create(NOVA, "/servers", name="late", host=host, **request)["id"]
        # The scheduler reads the instance's allocations just before it claims the host.
        need("the choice", lambda: made in linux.tool(*client, script="SHOW FULL PROCESSLIST"))
        scheduler = site.pids(naming="nova.cmd.scheduler")
        processes.freeze(scheduler)
    try:
        if Command(site, "drain", host).end(40) != 0:
            raise NoCase("the empty host was not called safe")
        if not has_trigger:
            gangway(site, "uncordon", host)
    finally:
        processes.send(scheduler, signal.SIGCONT)
    server = lambda: api.get(NOVA, f"/servers/{made}")["server"]
    need("the end of the build", lambda: server()["status"] != "BUILD")
    say(server()["status"], server().get("fault", {}).get("message"))
    runs = libvirt_host.virsh(site.lab.host(host), "list", "--name").split()
    gangway(site, "uncordon", host)
    if bool(runs) == has_trigger:
        return f"the {'safe' if has_trigger else 'uncordoned'} host runs {runs}"


main(case)
