"""The cause of the simulator's seed 1046058, on a running cluster.

The coordinator loses its route to the racks, aborts the open moves, and is replaced. Nobody
tells the two ends of those moves. Each destination goes on fetching from a neighbour. That
neighbour now refuses, since the ledger has no such move, and the destination repeats the
refused call for ever. The eight dead moves take all of their source's places, so no new move
starts. Usage: [control]. The control gives the same faults to a host with only four guests, so
that a new order gets through.
"""

# Open: expected to fail until this defect is fixed.

import subprocess
import sys
import time

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for


def main():
    count = 4 if "control" in sys.argv else 8
    still = {"dirty": "0kB/s", "zero": 0, "compress": 1.0}
    document = scenario(
        vms("web", count=count, memory="32MiB", pools={"os": 0.3}, **still),
        vms("resident", count=1, rack="r02", memory="256MiB", pools={"os": 1.0}, **still),
        hosts=(1, 2),
        host_memory="256MiB",
        cap="400Mbps",
    )
    document["pools"]["os"] = {"size": "256MiB", "skew": 0, "compress": 1.0}
    with lab_up(document) as lab:
        time.sleep(8)  # the hosts hash their guests
        drain = lambda: ask(lab, "drains", "list")[-1]
        coordinator = lambda: attempt(lab, "status", timeout=20)[1].split()[1:2]
        lab.command(
            "strike", "slow-link", "r01-h01", "--rate", "40Mbps"
        )  # the uplink looks idle, so all moves start
        ask(lab, "drain", "r01", "--max-pause", "60s", "--detach")
        wait_for(lambda: sum(bool(vm["destination"]) for vm in lab.vms().values()) == count, 60)
        lab.gangway("drains", "set-cap", "16Mbps")  # so that the moves last
        lab.command("undo")
        time.sleep(3)
        assert not drain()["moves"]["aborted"]

        [first] = coordinator()
        racks = ", ".join(
            host["address"].split(":")[0]
            for name, host in lab.hosts().items()
            if not name.startswith("control")
        )
        nft = lambda rules: subprocess.run(
            ["ip", "netns", "exec", lab.hosts()[first]["netns"], "nft", "-f", "-"],
            input=rules,
            text=True,
            check=True,
        )
        nft(
            f"table ip cut {{\n chain out {{\n type filter hook output priority 0\n ip daddr {{ {racks} }} drop\n }}\n}}\n"
        )
        wait_for(
            lambda: coordinator() not in ([first], []) and coordinator()[0].startswith("control"),
            60,
        )
        print(f"{first} was cut off from the racks, and {coordinator()[0]} has replaced it")
        nft("delete table ip cut\n")
        time.sleep(10)
        lab.gangway("drains", "set-cap", "400Mbps")
        healed = time.monotonic()
        print(
            "all faults are over:",
            {key: value for key, value in drain()["moves"].items() if value},
            flush=True,
        )

        while (now := drain())["state"] != "FINISHED" and time.monotonic() < healed + 200:
            time.sleep(1)
        print(
            f"{time.monotonic() - healed:.0f} s later:",
            {key: now.get(key) for key in ("state", "safe_to_switch_off", "stalled_on")},
            {key: value for key, value in now["moves"].items() if value},
        )
        print("reasons:", {refusal["reason"] for refusal in now["refusals"]})
        print(
            "core bytes into r02:",
            [
                (uplink["bytes_in"], uplink["bytes_out"])
                for uplink in now["uplinks"]
                if uplink["rack"] == "r02"
            ],
        )
        if now["safe_to_switch_off"]:
            print("OK: the drain went on by itself")
            return 0
        print(
            "DEFECT: the faults had ended and every host was live, but the drain moved nothing more and gave up"
        )
        return 1


try:
    status = main()
except Exception as error:
    print("could not set the case up:", repr(error)[-1500:])
    status = 2
sys.exit(status)
