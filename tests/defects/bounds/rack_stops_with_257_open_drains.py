"""One `vm move` for each of 256 domains is open. They are paused here, so that they stay open, as
they would with large guests. One more is accepted, and the racks' hosts then discard all that their
leaders tell them. No guest of that drain can move.

control: 255 are open.
"""

# Slow: it starts 257 domains.

from concurrent.futures import ThreadPoolExecutor

import collections
import json
import time

from pages_lab import CONTROL, ask, attempt, drain_of, lab_up, live_hosts, run, say
from harness import wait_for
from virt import Hosts, cluster, incoming_qemus_held
from domains import xml

OPEN = 255 if CONTROL else 256


def case():
    document = cluster(hosts=(4, 2), user="root")
    del document["vms"], document["core"]["tenants"]
    for rack in document["racks"]:
        rack["host_memory"] = "2GiB"
    with lab_up(document) as lab, ThreadPoolExecutor(4) as pool:
        hosts = Hosts(lab)
        wait_for(lambda: len(live_hosts(lab)) == 6)

        def start_domains(k):
            for n in range(k, OPEN + 1, 4):
                domain = xml(f"vm-{n}").replace("'MiB'>32<", "'MiB'>8<")
                hosts.connection(f"r01-h0{k + 1}").defineXML(domain).create()

        list(pool.map(start_domains, range(4)))
        wait_for(lambda: len(lab.vms()) == OPEN + 1)
        say(OPEN + 1, "domains run")

        def move(n):
            arguments = ("--to", "r02", "--max-pause", "60s", "--detach", "--json")
            status, said, errors = attempt(lab, "vm", "move", f"vm-{n}", *arguments)
            return json.loads(said)["id"] if status == 0 else None

        def open_one(n):
            if id := move(n):
                lab.gangway("drains", "pause", id)
            return id

        with incoming_qemus_held(lab):  # so that none ends before its pause
            accepted = all(list(pool.map(open_one, range(OPEN))))
        if not accepted or not (last := move(OPEN)):
            return True, "a drain too many is refused"
        states = collections.Counter(each["state"] for each in ask(lab, "drains", "list"))
        say(dict(states))
        assert states["PAUSED"] == OPEN

        def refusals():
            logs = (lab.layout.host(host).log.read_text() for host in hosts.uris)
            return sum(log.count(f"has not announced drain {last}") for log in logs)

        def is_decided():  # it would give up after two minutes
            time.sleep(1)
            return drain_of(lab, last)["state"] == "FINISHED" or refusals() >= 6

        wait_for(is_decided, 150)
        if lab.vms()[f"vm-{OPEN}"]["host"].startswith("r02"):
            return True, f"beside {OPEN} open drains, one more moved its domain"
        return False, (
            f"beside {OPEN} open drains, one more was accepted, and moves nothing. Its source has "
            f"said {refusals()} times that the rack's leader has not announced it. It waits for: "
            f"{drain_of(lab, last)['waiting_for']}"
        )


run(case)
