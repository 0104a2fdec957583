"""The write of the event that a guest is down is held up on its way to the store, for longer than the coordinator
waits. A follower is given later events. The write then arrives, and the event appears among those that were
listed, where `after=LAST` never finds it. With `control` nothing is held up.
"""

# Breaks: F8

import base64
import contextlib
import json
import os
import re
from pathlib import Path

from common import json_in
from gangway_lab import processes, tables
from harness import BIN
from ops import WITH_TRIGGER, Site, judge, within
from store_relay import Relay

NAME = "control-1"
KEY, TEXT = base64.b64encode(b"/gangway/events"), b"it waits for"


def is_the_event(request):
    values = re.findall(rb'"value":"([^"]*)"', request)
    return KEY in request and any(TEXT in base64.b64decode(value) for value in values)


def case():
    with Site() as site:
        site.start(NAME, [NAME])
        assert within(60, site.serves)
        relay = Relay(site, NAME, lambda it: it in relay.held if relay.held else is_the_event(it))
        os.environ["PATH"] += f":{BIN}"
        site.start_host(NAME, [NAME])
        spec = {"seed": 1, "name": "web", "vms": {"name": "web", "memory": 2 << 20}}
        (site.folder / "web.json").write_text(json.dumps(spec))
        guest = {"name": "web", "memory": "2MiB"}
        guest["emulated"] = {"arguments": ["--spec", site.folder / "web.json"]}
        (site.folder / "web.toml").write_text(tables.dumps({"vm": [guest]}))
        assert within(60, lambda: site.gangway("vm", "create", site.folder / "web.toml")[0] == 0)

        relay.holds = WITH_TRIGGER
        host = site.running[NAME].pop()
        host.kill(), host.wait()
        processes.kill(processes_with(str(site.folder / "web.json")))
        assert within(60, lambda: site.gangway("host", "confirm-off", NAME)[0] == 0)
        events = lambda: {
            each["sequence"]: each["kind"] for each in json_in(site.gangway("events", "--json")[1])
        }
        assert within(60, lambda: relay.held or "down" in events().values())
        assert site.gangway("group", "set", "db", "--max-moving", "1")[0] == 0
        assert within(60, lambda: "group" in events().values())
        before = events()
        if WITH_TRIGGER:
            relay.deliver()
        assert within(60, lambda: "down" in events().values())
        after = events()
        missed = {n: kind for n, kind in after.items() if n < max(before) and n not in before}
        downs = list(after.values()).count("down")
        verdict = (
            f"a follower had {before}, and never gets {missed}; `down` is logged {downs} times"
        )
        return bool(missed) or downs != 1, verdict


def processes_with(word):
    """The guest: nothing else has this site's own file among its arguments."""
    found = []
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if word.encode() in file.read_bytes().split(b"\0"):
                found.append(int(file.parent.name))
    return found


judge(case)
