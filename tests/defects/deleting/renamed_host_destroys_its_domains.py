"""A host gets a new name and certificate while its domains run. Its daemon is then restarted.

With the argument `control`, the daemon is restarted under its old name.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time
import tomllib

from common import lab_up
from domains import xml
from gangway_lab import tables
from handover_lab import libvirt_hosts, run, show_log, states, within
from harness import execute, wait_for
from virt import Hosts, qemu_processes

OLD, NEW, NAMES = "r01-h01", "r01-h09", ("db", "web")


def main():
    with lab_up(libvirt_hosts()) as lab:
        hosts = Hosts(lab)
        for name in NAMES:
            hosts.connection(OLD).defineXML(xml(name)).create()
        wait_for(lambda: [vm["state"] for vm in lab.vms().values()] == ["running"] * len(NAMES))
        before = {name: list(qemu_processes(lab, name)) for name in NAMES}
        print("QEMU processes before:", before)

        folder, file = lab.layout.certificates, lab.layout.host(OLD).config
        if "control" not in sys.argv:
            execute("gangway", "certs", "issue", folder, "--role", "host", "--rack", "r01", NEW)
            config = tomllib.loads(file.read_text())
            config["name"] = NEW
            config["tls"] |= {
                "certificate": str(folder / f"{NEW}.pem"),
                "key": str(folder / f"{NEW}.key"),
            }
            file.write_text(tables.dumps(config))
        lab.command("strike", "kill", OLD)
        lab.command("undo", "kill")

        within(30, lambda: not any(qemu_processes(lab, name) for name in NAMES), 0.5)
        time.sleep(8)
        after = {name: list(qemu_processes(lab, name)) for name in NAMES}
        print("QEMU processes after: ", after)
        print("libvirt has:", {name: states(hosts, name) for name in NAMES})
        print("vm list says:", {name: (vm["host"], vm["state"]) for name, vm in lab.vms().items()})
        show_log(lab, OLD)
        if after != before:
            return (
                True,
                "the daemon ended domains that ran nowhere else, because its host had a new name",
            )
        return False, "the domains run on"


run(main)
