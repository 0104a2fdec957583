"""A destination's disk fills up in the middle of `gangway stage`, after its guest's pass has ended.
The host erases that guest's pages. The command later says that all are staged, and exits with 0.

control: the disk stays as it is.
"""

# Slow: it needs a pass that outlasts a full disk.

import os
import subprocess
import time

from pages_lab import CONTROL, ask, drain_of, lab_up, live_hosts, run, write_memory
from harness import BIN, wait_for
from virt import Hosts, cluster
from domains import xml

DESTINATIONS = ("r02-h01", "r02-h02")


def case():
    document = cluster(hosts=(2, 2), user="root")
    del document["vms"], document["core"]["tenants"]
    document["racks"][1]["host_memory"] = "132MiB"  # so that each host gets one domain
    with lab_up(document) as lab:
        for host, name, size in (("r01-h01", "small", 16), ("r01-h02", "large", 128)):
            Hosts(lab).connection(host).defineXML(xml(name).replace(">32<", f">{size}<")).create()
            write_memory(lab, name, size << 20, lambda: os.urandom(2 << 20))
        wait_for(lambda: len(lab.vms()) == 2 and len(live_hosts(lab)) == 4)
        staging = ask(lab, "stage", "r01-h01", statuses=[0])  # so that its next pass ends first
        holder = max(DESTINATIONS, key=lambda h: lab.layout.host(h).arrivals.stat().st_size)
        command = [BIN / "gangway", "--config", lab.layout.client_config, "stage", "r01"]
        with subprocess.Popen([*command, "--cap", "50Mbps"], stdout=-1, text=True) as stage:
            counts = lambda staged: (staged["staged_guests"], staged["guests"])
            wait_for(lambda: counts(drain_of(lab, staging["id"])["staged"]) == (1, 2))
            if not CONTROL:
                lab.command("strike", "disk-full", holder)
                wait_for(lambda: "of staged pages" in lab.layout.host(holder).log.read_text())
                lab.command("undo")
            erased = time.monotonic()
            assert stage.poll() is None
            said = stage.communicate(timeout=120)[0]
        later = time.monotonic() - erased
        print(said[said.index("\nStaged") :])
        if stage.returncode == 3:
            return True, "it names the guest"
        ask(lab, "drain", "r01", "--max-pause", "60s", statuses=[0])
        resent = drain_of(lab, staging["id"])["resent"]
        return resent == 0, (
            f"`stage` exited with {stage.returncode}, {later:.0f} s after that moment; "
            f"the drain straight after it had to send {resent} staged pages again"
        )


run(case)
