"""The control hosts have `api = "0.0.0.0:PORT"`, to listen on all their addresses. Either `--check` refuses
that, or the others redirect to an address of the coordinator. The redirect is only read, and never followed.
With `control`, the addresses stay as they are."""

import sys
import subprocess
import tomllib
from urllib.parse import urlsplit

from gangway_lab import tables
from harness import BIN
from https import Api, api_addresses, coordinator_address
from small import CONTROL, reconfigure, run

IS_CONTROL = "control" in sys.argv


def listen_everywhere(config):
    if not IS_CONTROL:
        config["control"]["api"] = "0.0.0.0:" + config["control"]["api"].rpartition(":")[2]


def case(lab, fleet):
    file = lab.layout.host(CONTROL[0]).config
    listen_everywhere(config := tomllib.loads(file.read_text()))
    (trial := file.with_name("trial.toml")).write_text(tables.dumps(config))
    inside = ["ip", "netns", "exec", lab.hosts()[CONTROL[0]]["netns"]]
    if subprocess.run([*inside, BIN / "gangwayd", "--config", trial, "--check"]).returncode:
        assert not IS_CONTROL
        return False, "--check refuses it"

    reconfigure(lab, CONTROL, listen_everywhere)
    other = next(each for each in api_addresses(lab) if each != coordinator_address(lab))
    reply = Api(lab, "lab", other).send("GET /v1/status")
    assert reply.status == 307, reply.body
    location = reply.getheader("Location")
    return urlsplit(location).hostname == "0.0.0.0", f"the redirect leads to {location}"


run(case, hosts=(1, 1))
