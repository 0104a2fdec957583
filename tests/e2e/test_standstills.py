"""`vm list` says that a domain runs only if it does, and otherwise says why not."""

import json
import os
import signal

import pytest
from domains import Fleet
from gangway_lab import processes
from harness import needs_root, wait_for
from virt import libvirtd_of

pytestmark = [needs_root, pytest.mark.long]

HOST = "r01-h01"


def test_a_domain_that_stands_still_is_not_listed_as_running(lab):
    fleet = Fleet(lab)
    domains = {name: fleet.start(HOST, name) for name in ("web", "idle")}
    states = lambda: {name: vm["state"] for name, vm in lab.vms().items()}
    wait_for(lambda: states() == {"web": "running", "idle": "running"})

    domains["idle"].suspend()
    wait_for(lambda: states() == {"web": "running", "idle": "suspended"})
    counted = json.loads(lab.gangway("status", "--json").stdout)["guests"]
    assert counted == {"running": 1, "suspended": 1}

    libvirtd = libvirtd_of(lab, HOST)
    processes.freeze([libvirtd])
    try:
        wait_for(lambda: states() == {"web": "unknown", "idle": "unknown"})
        assert f"libvirt on {HOST} does not answer" in lab.gangway("vm", "list").stdout
    finally:
        os.kill(libvirtd, signal.SIGCONT)

    domains["idle"].resume()
    wait_for(lambda: states() == {"web": "running", "idle": "running"})
