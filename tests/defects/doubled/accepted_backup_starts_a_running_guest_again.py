"""The store is restored from a backup that is older than a drain, and is accepted. The drained
host has been off meanwhile, as drained hosts are. Gangway boots the guest there, although it
runs on a live host. That host then takes the new record for the truth, and destroys the real
guest. Usage: [domain]. With `domain` the guest is a libvirt domain.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time
from pathlib import Path

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for


def main():
    from test_wrong_store import await_marks, disputing, exchange_store

    def running(lab):
        """By libvirt, or else by the guest's own log: its live processes whose last line is not a pause."""
        if "domain" in sys.argv:
            return sorted(
                host for host, copy in hosts.copies("web-0001").items() if copy.state == "running"
            )
        last = {line["pid"]: line for line in lab.log("web-0001")}
        is_alive = (
            lambda pid: Path(f"/proc/{pid}").exists() and Path(f"/proc/{pid}/cmdline").read_bytes()
        )
        return sorted(
            line["host"] for pid, line in last.items() if line["event"] != "pause" and is_alive(pid)
        )

    document = scenario(vms(count=1, memory="2MiB"), hosts=(1, 2))
    if "domain" in sys.argv:
        from domains import xml
        from virt import Hosts, cluster

        document = cluster(user="root")
        del document["vms"]
    with lab_up(document) as lab:
        if "domain" in sys.argv:
            Hosts(lab).connection("r01-h01").defineXML(xml("web-0001", "", "")).create()
            wait_for(lambda: lab.vms().get("web-0001", {}).get("state") == "running", 30)
            time.sleep(6)  # until its definition is in the store
        exchange_store(lab, save_as="backup", put_back="backup")
        lab.drain("r01")
        await_marks(lab)
        exchange_store(lab, save_as="real", put_back="backup", also_off=["r01"])
        wait_for(lambda: len(disputing(lab)) == 3, 60)
        hosts = Hosts(lab) if "domain" in sys.argv else None
        print("before the acceptance it runs on", running(lab))
        [owner] = running(lab)
        status, said = attempt(lab, "store", "accept", ask(lab, "status")["store_id"])
        print("store accept:", status, said.strip())
        most, deadline = [], time.monotonic() + 20
        while time.monotonic() < deadline:
            most = max(most, running(lab), key=len)
            time.sleep(0.005)
        print(
            *[line for line in lab.gangway("events").stdout.splitlines() if "web-0001" in line][-1:]
        )
        print(
            *[
                line
                for line in lab.layout.host(owner).log.read_text().splitlines()
                if "web-0001" in line
            ][-2:],
            sep="\n",
        )
        print("at one moment it ran on", most, "and it now runs on", running(lab))
        if most == running(lab) == [owner]:
            print("OK: the guest runs on, in one place")
            return 0
        print(
            "DEFECT: a running guest was booted a second time"
            + ("" if owner in running(lab) else ", and the real one was then destroyed")
        )
        return 1


try:
    status = main()
except Exception as error:
    print("could not set the case up:", repr(error)[-1500:])
    status = 2
sys.exit(status)
