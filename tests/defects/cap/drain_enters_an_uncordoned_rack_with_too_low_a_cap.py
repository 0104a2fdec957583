"""r02 has a control host, so a cap of 4 Mbps is refused for it. But it is cordoned, as after its own
maintenance, when a drain of r01 starts with that cap. It is then uncordoned. The drain enters it,
and sets its cap to 4 Mbps. When its control host catches up, several times that enter the rack.

control: r02 is not cordoned, and the drain is refused.
"""


import json
import os
import subprocess
import time

from pages_lab import CONTROL, ask, attempt, drain_of, lab_up, live_hosts, run, say, write_memory
from harness import wait_for
from virt import Hosts, cluster
from domains import xml
from harness import transact
from uplinks import fullest_second_into


def is_whole(lab):
    status, said, _ = attempt(lab, "status", "--json")
    return said and all(
        each["healthy"] and not each["learner"] for each in json.loads(said)["store"]
    )


def case():
    document = cluster(hosts=(2, 2, 1), user="root")
    del document["vms"], document["core"]["tenants"]
    document["racks"][2]["host_memory"] = "20MiB"  # r03 has room only for the smaller domain
    with lab_up(document) as lab:
        for host, name, size in (("r01-h01", "small", 12), ("r01-h02", "large", 32)):
            Hosts(lab).connection(host).defineXML(xml(name).replace(">32<", f">{size}<")).create()
            write_memory(lab, name, size << 20, lambda: os.urandom(2 << 20))
        wait_for(lambda: len(lab.vms()) == 2 and len(live_hosts(lab)) == 5)
        controls = {name for name, host in lab.hosts().items() if not host["rack"]}
        inside, other = sorted(controls - {ask(lab, "status")["coordinator"]})
        config = lab.layout.host(inside).config
        config.write_text(config.read_text().replace('"outside"', '"r02"'))
        lab.command("strike", "kill", inside)
        lab.command("undo")
        dry_run = lambda: attempt(lab, "drain", "r01", "--cap", "4Mbps", "--dry-run")
        wait_for(lambda: dry_run()[0] == 2 and is_whole(lab))
        say(dry_run()[2].strip())

        if not CONTROL:
            lab.gangway("cordon", "r02")
        options = ("--cap", "4Mbps", "--max-pause", "60s", "--detach", "--json")
        status, said, errors = attempt(lab, "drain", "r01", *options)
        if status == 2:
            return True, "the drain is refused: " + errors.strip()
        id = json.loads(said)["id"]
        wait_for(lambda: drain_of(lab, id)["moves"]["moving"] > 0)
        if attempt(lab, "uncordon", "r02")[0] != 0:
            return True, "the uncordon is refused"
        logs = [lab.layout.host(host).arrivals for host in ("r02-h01", "r02-h02")]
        has_entered = lambda: any(log.exists() and log.stat().st_size for log in logs)
        wait_for(lambda: has_entered() or drain_of(lab, id)["state"] == "FINISHED", 170)
        if not has_entered():
            return True, "the drain stays out of r02"
        say("pages enter r02")

        # The control host reboots, and the store goes on meanwhile, as in tests/e2e/test_cap.py.
        lab.command("strike", "power-loss", inside)
        wait_for(lambda: not is_whole(lab))
        wait_for(lambda: attempt(lab, "uncordon", "r03")[0] == 0)  # the store has a leader
        failing = b'mod("absent") = "1"\n\nput absent ' + b"x" * 100_000 + b"\n\n\n"
        for _ in range(20):  # these are in the log, and add nothing to the database
            assert b"FAILURE" in transact(lab, failing, other)

        def catch_up():
            lab.command("undo")
            wait_for(lambda: is_whole(lab))
            time.sleep(2)

        namespace = ["ip", "netns", "exec", lab.hosts()[inside]["netns"]]
        with subprocess.Popen([*namespace, "sh", "-c", "echo; cat"], stdin=-1, stdout=-1) as there:
            there.stdout.readline()
            bits = fullest_second_into(there.pid, catch_up)
        drain = drain_of(lab, id)
        caps = {each["rack"]: int(each["cap_bits_per_second"]) for each in drain["uplinks"]}
        assert drain["state"] == "RUNNING"
        return bits <= caps["r02"], (
            f"the drain sends into r02 under a cap of {caps['r02'] / 1e6:.0f} Mbps. In one second "
            f"{bits / 1e6:.1f} Mbit went to that rack's control host alone"
        )


run(case)
