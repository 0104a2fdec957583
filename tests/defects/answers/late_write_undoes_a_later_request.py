"""The write of an `uncordon` is held up on its way to the store, and the request fails. A `cordon` is
then acknowledged. The write arrives, and the host takes guests again. With `control` it never arrives.
It also checks that a result which cannot be printed is an error.
"""

# Breaks: B3, E3, F1

import base64
import subprocess

from common import json_in
from harness import BIN
from ops import WITH_TRIGGER, Site, judge, within
from store_relay import Relay

NAME = "control-1"
KEY = base64.b64encode(b"/gangway/places/edge")


def case():
    with Site() as site:
        site.start(NAME, [NAME])
        assert within(60, site.serves)
        relay = Relay(site, NAME, lambda request: KEY in request)
        site.start_host(NAME, [NAME])
        assert within(60, lambda: site.gangway("cordon", "edge")[0] == 0)

        relay.holds = True
        command = [BIN / "gangway", "--config", site.folder / "client.toml"]
        abandoned = subprocess.Popen([*command, "uncordon", "edge"])
        is_held = within(30, lambda: relay.held)
        abandoned.kill(), abandoned.wait()
        assert is_held
        assert site.gangway("cordon", "edge")[0] == 0
        if WITH_TRIGGER:
            relay.deliver()
        (rack,) = json_in(site.gangway("status", "--json")[1])["racks"]
        (host,) = json_in(site.gangway("host", "list", "--json")[1])
        with open("/dev/full", "w") as full:
            status = subprocess.run([*command, "vm", "list", "--json"], stdout=full).returncode
        is_cordoned = rack["cordoned"] and host["cordoned"]
        verdict = f"cordoned: {is_cordoned}; a list to a full disk exits with {status}"
        return not is_cordoned or status != 1, verdict


judge(case)
