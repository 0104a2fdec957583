"""`gangway stage` is repeated for one domain of 512 MiB, whose memory changes between the rounds.
Its destination never drops what is out of date, so the daemon grows with each round until it is
over its `daemon_memory`. It then cuts its neighbours off.

Two things only make that quick: the least `daemon_memory`, and this script writing the domain's
memory in place of its guest. A `scripted` guest that writes by itself gives the same in 5 minutes.

control: as many rounds, but the memory changes only before the first.
"""

# Slow: it stages 11 GiB.


from pages_lab import CONTROL, ask, lab_up, live_hosts, new_pages, run, say, write_memory
from harness import wait_for
from pathlib import Path
from virt import Hosts, cluster
from domains import xml

DESTINATIONS = ("r02-h01", "r02-h02")
SIZE = 512 << 20
ROUNDS = 22


def case():
    document = cluster(hosts=(1, 2), cap="900Mbps", user="root")
    del document["vms"], document["core"]["tenants"]
    document["racks"][1]["host_memory"] = "512MiB"
    with lab_up(document) as lab:
        log = lambda host: lab.layout.host(host).log.read_text()
        count = lambda words: sum(log(host).count(words) for host in DESTINATIONS)
        wait_for(lambda: count("ready, with") == 2)
        for host in DESTINATIONS:
            config = lab.layout.host(host).config
            config.write_text('daemon_memory = "96MiB"\n' + config.read_text())
            lab.command("strike", "kill", host)
        lab.command("undo", "kill")
        Hosts(lab).connection("r01-h01").defineXML(xml("db").replace(">32<", ">512<")).create()
        wait_for(lambda: count("ready, with") == 4 and len(live_hosts(lab)) == 3 and lab.vms())

        def size_of(host):
            status = Path(f"/proc/{lab.hosts()[host]['pid']}/status").read_text()
            return int(status.split("RssAnon:")[1].split()[0]) >> 10

        for round in range(1, ROUNDS + 1):
            if round == 1 or not CONTROL:
                write_memory(lab, "db", SIZE, new_pages)
            staged = int(ask(lab, "stage", "r01")["staged"]["memory_bytes"]) >> 20
            say(f"round {round}: {staged} MiB staged; daemon {max(map(size_of, DESTINATIONS))} MiB")
            if count("over its daemon_memory"):
                return False, (
                    f"in round {round} a daemon was over its daemon_memory. It disconnected hosts "
                    f"{count('disconnecting')} times, with {staged} MiB staged"
                )
        return True, f"no daemon was over its daemon_memory in {ROUNDS} rounds"


run(case)
