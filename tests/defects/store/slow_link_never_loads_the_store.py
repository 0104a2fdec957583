"""One control host's link is slow. Its member of the store keeps up, and has every record. Its control daemon is restarted,
and must become ready again. With `control` the link is not slow."""

# Slow: it takes 3 minutes, and load_test.cc has the same case.

# Breaks: B1, F10

import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from common import ask, attempt, lab_up
from gangway_lab import processes
from harness import BIN, scenario, vms, wait_for
from ops import CONTROL, WITH_TRIGGER, judge, tail, within
from steps import STILL
from storage_lab import etcdctl, store_leader

RATE = "600kbps"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB", **STILL), hosts=(1, 2))) as lab:

        def group(n):
            attempt(lab, "group", "set", f"group-{n % 8}-" + "x" * 50, "--max-moving", n + 1)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(group, range(4000)))
        print(
            "bytes as JSON:",
            len(etcdctl(lab, "control-1", "get", "--prefix", "/gangway/", "-w", "json").stdout),
        )
        name = max(set(CONTROL) - {ask(lab, "status")["coordinator"], store_leader(lab)})
        host, certs = lab.hosts()[name], lab.layout.certificates
        inside = ["ip", "netns", "exec", host["netns"]]
        api = tomllib.loads(lab.layout.host(name).config.read_text())["control"]["api"]

        def is_ready():
            command = [
                *inside,
                "curl",
                "-sk",
                "--noproxy",
                "*",
                "-m3",
                "-o/dev/null",
                "-w%{http_code}",
            ]
            command += [
                "--cert",
                certs / "lab.pem",
                "--key",
                certs / "lab.key",
                f"https://{api}/readyz",
            ]
            return subprocess.run(command, capture_output=True, text=True).stdout == "200"

        wait_for(is_ready, 20)
        if WITH_TRIGGER:
            lab.command("strike", "slow-link", name, "--rate", RATE)
        wait_for(is_ready, 20)
        processes.kill([host["pid"]])
        daemon = subprocess.Popen(
            [*inside, BIN / "gangwayd", "--config", host["config"]],
            stderr=open(host["log"], "a"),
            stdout=subprocess.DEVNULL,
        )
        try:
            began = time.monotonic()
            ready = within(100, is_ready)
            tail(host["log"], 4, "loading the ledger")
            return (
                not ready,
                f"at {RATE if WITH_TRIGGER else 'full speed'}, {name} is {'' if ready else 'not '}ready after {time.monotonic() - began:.0f} s",
            )
        finally:
            daemon.kill()
            daemon.wait()


judge(case)
