"""setup.md puts the control hosts in racks. Here rack c1 has the coordinator and two hosts
for guests, behind one uplink, and `rack set-cap c1 80Mbps`. Nobody grants or charges what a
control host sends and receives. So while a drain into c1 fills its cap, the calls of another
drain, between two other racks, come on top, and so do clients' requests. And export-image enters
c1 at the holder's cap.
"""

import json
import subprocess
import time
import tomllib

from common import lab_up
from gangway_lab import tables
from harness import BIN, execute, scenario, vms
from https import Api, api_addresses
from steps import STILL, all_live, coordinator, judge
from uplinks import fullest_second_into, lowest_cap

BITS = 80e6
STEADY_RESERVE = 8 * (32e3 + 2 * 12e3 + 500e3)  # see docs/cap.md


def send_requests(api):
    """Up to 8 Mbps for two seconds, which is twice the reserve. They are refused."""
    for _ in range(20):
        due = time.monotonic() + 0.1
        api.send("POST /v1/drains", {"reason": "x" * 100_000})
        time.sleep(max(0, due - time.monotonic()))


def case():
    guests = vms("large", count=3, memory="56MiB", **STILL), vms(
        "small", count=120, rack="r03", memory="16KiB", **STILL
    )
    with lab_up(scenario(*guests, hosts=(3, 2, 2), cap="400Mbps")) as lab:
        daemons, control, folder = [], lab.hosts()[coordinator(lab)], lab.layout.certificates
        try:
            for n in (1, 2):
                name, home = f"c1-h0{n}", lab.folder / f"c{n}"
                execute("gangway", "certs", "issue", folder, "--role", "host", "--rack", "c1", name)
                config = tomllib.loads(lab.layout.host("r01-h01").config.read_text())
                config |= {
                    "name": name,
                    "rack": "c1",
                    "address": f"{control['address']}:755{n}",
                    "data_dir": home / "data",
                    "run_dir": home / "run",
                    "log": {},
                }
                config["tls"] |= {
                    "certificate": folder / f"{name}.pem",
                    "key": folder / f"{name}.key",
                }
                home.mkdir()
                (home / "host.toml").write_text(tables.dumps(config))
                command = [
                    "ip",
                    "netns",
                    "exec",
                    control["netns"],
                    BIN / "gangwayd",
                    "--config",
                    home / "host.toml",
                ]
                daemons.append(
                    subprocess.Popen(
                        command, stderr=open(home / "log", "w"), stdout=subprocess.DEVNULL
                    )
                )
            all_live(lab, 9)
            lab.gangway("rack", "set-cap", "c1", "80Mbps")
            drain = lambda source, to, *more: lab.gangway(
                "drain", source, "--to", to, "--max-pause", "60s", *more
            )

            def measure(work):
                """No member catches up here, so the room for that must stay empty."""
                for_catching_up = (lowest_cap(lab, "c1") - 1) * 1e6 / 2 - STEADY_RESERVE
                return fullest_second_into(control["pid"], work) / (BITS - for_catching_up)

            drain("r01-h03", "r02")
            time.sleep(2)
            begun = [drain(host, "c1", "--detach", "--json") for host in ("r01-h01", "r01-h02")]
            alone = measure(lambda: time.sleep(5))
            number = int(control["name"].removeprefix("control-")) - 1
            asked = measure(lambda: send_requests(Api(lab, address=api_addresses(lab)[number])))
            beside = measure(lambda: drain("r03", "r02"))
            # The store may have grown so much by now that c1's cap is refused for a new command.
            for each in begun:
                lab.gangway("drains", "watch", json.loads(each.stdout)["id"])
            time.sleep(2)
            # An image passes through the control host that is asked for it.
            words = [*lab.without_relays(number), "vm", "export-image", "large-0003"]
            export = measure(lambda: subprocess.run([*words, lab.folder / "image"], check=True))
            lab.gangway("vm", "delete", "large-0001", "large-0002")
            return max(alone, asked, beside, export) > 1, (
                f"into c1, over its cap: {alone:.3f} alone, {asked:.3f} beside requests, {beside:.3f} beside a drain of other racks, {export:.2f} in export-image"
            )
        finally:
            for daemon in daemons:
                daemon.kill()


judge(case)
