"""The cause of the control daemons' slow growth. Whenever the store is slow, calls overlap and
each opens a connection. None is ever closed, and each keeps about 140 kB. Here the store stalls
once, for half a second, and the daemon then rests.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import lab_up
from gangway_lab import processes
from harness import scenario, vms
from https import Api, coordinator_address
from steps import coordinator, judge


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(2, 2))) as lab:
        host, address = lab.hosts()[coordinator(lab)], coordinator_address(lab)

        def measure():
            sockets = subprocess.check_output(
                ["ip", "netns", "exec", host["netns"], "ss", "-Htnp", "dport = :7379"], text=True
            )
            (memory,) = [
                line
                for line in Path(f"/proc/{host['pid']}/status").read_text().splitlines()
                if line.startswith("RssAnon")
            ]
            return sockets.count(f"pid={host['pid']},"), int(memory.split()[1])

        time.sleep(5)
        before = measure()
        ours = processes.descendants(int(lab.layout.reaper_pid.read_text()))
        members = [
            pid
            for pid in ours
            if any(word.startswith("--data-dir") for word in processes.arguments(pid))
        ]
        assert len(members) == 3
        clients = [Api(lab, address=address) for _ in range(24)]
        with ThreadPoolExecutor(24) as pool:
            [os.kill(pid, 19) for pid in members]
            replies = [pool.submit(client.status, "GET /v1/status") for client in clients]
            time.sleep(0.5)
            [os.kill(pid, 18) for pid in members]
            [reply.result() for reply in replies]
        [client.connection.close() for client in clients]
        time.sleep(75)
        after = measure()
        more = after[0] - before[0]
        print(
            f"connections to the store: {before[0]}, then {after[0]}; memory: {before[1]} kB, then {after[1]} kB"
        )
        return (
            more > 20,
            f"75 s after one burst, {more} more connections are open, and {after[1] - before[1]} kB more memory is used",
        )


judge(case)
