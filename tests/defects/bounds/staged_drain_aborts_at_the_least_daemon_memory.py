"""The destinations have the least `daemon_memory` that they accept, and one domain will fill one of
them. It is staged once, and then drained. The destinations go over that limit, cut their neighbours
and the source off, and the move aborts. It needs 11 GiB of memory.

control: there is no staging.
large: the domain has 8 GiB, and its destination serves the whole index of its rack.
"""

# Slow: it moves 5 GiB.

import subprocess
import sys
import time

from pages_lab import (
    CONTROL,
    ask,
    attempt,
    drain_of,
    lab_up,
    live_hosts,
    new_pages,
    run,
    say,
    write_memory,
)
from harness import BIN, wait_for
from virt import Hosts, cluster
from domains import xml

GIB, DESTINATIONS = (8, ["r02-h01"]) if "large" in sys.argv else (5, ["r02-h01", "r02-h02"])
HOSTS = 1 + len(DESTINATIONS)


def case():
    document = cluster(hosts=(1, len(DESTINATIONS)), cap="900Mbps", user="root")
    del document["vms"], document["core"]["tenants"]
    for rack in document["racks"]:
        rack["host_memory"] = f"{GIB}GiB"
    with lab_up(document) as lab:
        hosts = Hosts(lab)
        log = lambda host: lab.layout.host(host).log.read_text()
        count = lambda words: sum(log(host).count(words) for host in hosts.uris)
        wait_for(lambda: count("ready, with") == HOSTS)
        for host in hosts.uris:
            lab.command("strike", "kill", host)
        for host in DESTINATIONS:
            config = lab.layout.host(host).config
            rest, least = config.read_text(), 80 + 32 * GIB
            while True:  # a later release may ask for more
                config.write_text(f'daemon_memory = "{least}MiB"\n{rest}')
                check = [BIN / "gangwayd", "--config", config, "--check"]
                if subprocess.run(check, capture_output=True).returncode == 0:
                    break
                assert (least := least + 8) < 2048
        domain = xml("db").replace(">32<", f">{GIB << 10}<")
        hosts.connection("r01-h01").defineXML(domain).create()
        write_memory(lab, "db", GIB << 30, new_pages)
        lab.command("undo", "kill")
        wait_for(lambda: count("ready, with") == 2 * HOSTS)
        wait_for(lambda: len(live_hosts(lab)) == HOSTS and lab.vms())

        if not CONTROL:
            say("stage: status", attempt(lab, "stage", "r01")[0])
        id = ask(lab, "drain", "r01", "--max-pause", "60s", "--detach")["id"]

        def is_decided():
            time.sleep(0.5)
            drain = drain_of(lab, id)
            return drain if drain["state"] == "FINISHED" or drain["moves"]["aborted"] >= 4 else None

        moves = wait_for(is_decided, 170)["moves"]
        cuts = count("over its daemon_memory")
        return cuts == 0 and moves["committed"] == 1, (
            f"with daemon_memory = {least} MiB and no fault: {moves['committed']} of 1 moved, "
            f"{moves['aborted']} aborts, and daemons said {cuts} times that they were over it"
        )


run(case)
