"""What a large fleet needs: one configuration file, versions, and ways to find one guest."""

import tomllib

from domains import Fleet
from gangway_lab import tables
from harness import execute, needs_root
from test_commands import ask

pytestmark = needs_root

A1, B1 = "r01-h01", "r02-h01"


def test_hosts_need_no_settings_of_their_own_and_guests_can_be_found(lab):
    fleet = Fleet(lab)
    before = ask(lab, "host", "list")
    for host in fleet.uris:
        file = lab.layout.host(host).config
        config = tomllib.loads(file.read_text())
        del config["name"], config["rack"]
        # The hosts of a lab's rack share their interfaces, so each needs a subnet of its own.
        config |= {"address": config["address"].replace(":", "/32:"), "memory": "50%"}
        file.write_text(tables.dumps(config))
    fleet.restart(list(fleet.uris))
    version = execute("gangway", "--version").stdout.split()[1]
    for old, new in zip(before, ask(lab, "host", "list"), strict=True):
        assert all(old[key] == new[key] for key in ("name", "rack", "address"))
        assert new["memory_bytes"] != old["memory_bytes"]
        assert new["version"] == version and not new["version_mismatch"]

    fleet.start(A1, "web")
    fleet.start(B1, "db")
    fleet.wait_until_listed({"web": A1, "db": B1})
    lab.gangway("vm", "label", "db", "--tenant", "acme", "--group", "sql")
    names = lambda *filters: [vm["name"] for vm in ask(lab, "vm", "list", *filters)]
    assert names("--rack", "r01") == names("--host", A1) == ["web"]
    assert names("--tenant", "acme") == names("--group", "sql", "--state", "running") == ["db"]
    assert names("--state", "paused") == []
    for typo in (["--rack", "r1"], ["--state", "runing"], ["--group", "a&b"]):
        lab.gangway("vm", "list", *typo, status=2)

    fleet.drain("r01")
    shown = ask(lab, "vm", "show", "web")
    assert [(m["source"], m["destination"]) for m in shown["moves"]] == [(A1, shown["vm"]["host"])]
    assert "acme" in lab.gangway("vm", "show", "db").stdout
    lab.gangway("vm", "show", "nope", status=2)

    fleet.cut_power(A1, confirm=False)
    assert "does not answer" in lab.gangway("doctor", "r01", status=3).stdout
