"""A second machine is started with the name and certificate of a live host, as after a copied
configuration or an early replacement. The first host never loses power, and its leader hears
from it throughout.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import subprocess
import time
import tomllib

from common import ask, lab_up
from gangway_lab import processes, tables
from handover_lab import run
from harness import BIN, scenario, vms

GUEST, HOST = "web-0001", "r01-h01"


def main():
    with lab_up(
        scenario(vms(count=1), hosts=(2, 2)), "--loopback"
    ) as lab, contextlib.ExitStack() as stack:
        host = lab.vms()[GUEST]["host"]
        first = lab.log(GUEST)[0]["pid"]
        twin = lab.folder / "twin"
        twin.mkdir()
        (twin / "boot-id").write_text("another-machine\n")
        config = tomllib.loads(lab.layout.host(host).config.read_text())
        del config["log"]
        config |= {
            "address": "127.0.0.1:" + config["address"].split(":")[1],
            "boot_id_file": str(twin / "boot-id"),
        }
        config |= {"data_dir": str(twin / "data"), "run_dir": str(twin / "run")}
        (twin / "host.toml").write_text(tables.dumps(config))

        def end_twin():
            daemon.kill()
            daemon.wait()
            processes.kill(
                [
                    int(file.read_text().split()[0])
                    for file in twin.glob("run/*/process")
                    if file.read_text()
                ]
            )

        with open(twin / "log", "w") as log:
            daemon = subprocess.Popen(
                [BIN / "gangwayd", "--config", twin / "host.toml"], stderr=log
            )
        stack.callback(end_twin)
        both, began = 0.0, time.monotonic()
        while time.monotonic() < began + 20:
            running = {line["pid"] for line in lab.log(GUEST) if processes.is_alive(line["pid"])}
            time.sleep(0.01)
            both += 0.01 * (len(running) > 1 and all(map(processes.is_alive, running)))
        print(
            "the guest was started as:",
            [(line["event"], line["pid"]) for line in lab.log(GUEST)][:8],
        )
        print(
            "its first process still runs:",
            processes.is_alive(first),
            f"; two ran at once for about {both:.2f} s",
        )
        print(
            "events:", [each["text"] for each in ask(lab, "events") if each["subject"] == GUEST][:3]
        )
        if len(lab.log(GUEST)) > 1 or not processes.is_alive(first):
            return (
                True,
                "the guest of a live host was started again, because another machine registered under its name",
            )
        return False, "the guest was left alone"


run(main)
