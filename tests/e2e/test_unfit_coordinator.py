"""A coordinator that clients cannot use does not hold them up."""

import json
import os
import signal
import subprocess

import pytest
from domains import Fleet
from gangway_lab import processes
from harness import execute, needs_root, scenario, vms, wait_for
from test_doctor import incoming_qemus_held
from test_store_removal import CONTROL, edit, healthy, status

pytestmark = [needs_root, pytest.mark.long]


def coordinator_of(lab):
    return json.loads(status(lab, "--json").stdout or "{}").get("coordinator")


@pytest.mark.parametrize("knows_it", [True, False])
def test_a_revoked_coordinator_is_replaced(lab, knows_it):
    lab.up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2)))
    shared = lab.layout.certificates / "revoked.pem"
    lists = {host: lab.folder / f"{host}-revoked.pem" for host in CONTROL}
    for host, own in lists.items():
        own.symlink_to(shared)
        edit(lab, host, lambda config: config["tls"].update(revoked=own))
        lab.command("strike", "kill", host)
    lab.command("undo")
    wait_for(lambda: healthy(lab) == CONTROL)
    revoked = wait_for(lambda: coordinator_of(lab))
    if not knows_it:
        (kept := lab.folder / "kept.pem").write_bytes(shared.read_bytes())
        kept.rename(lists[revoked])
    execute("gangway", "certs", "revoke", lab.layout.certificates, revoked)
    wait_for(lambda: coordinator_of(lab) in CONTROL - {revoked})
    lab.gangway("cordon", "r01")


@pytest.mark.slow
def test_a_command_with_a_long_reply_leaves_a_coordinator_that_is_stopped(lab):
    Fleet(lab)
    with incoming_qemus_held(lab) as is_held:
        trial = subprocess.Popen([*lab.without_relays(), "doctor", "--trial"])
        wait_for(is_held)
        daemon = lab.hosts()[wait_for(lambda: coordinator_of(lab))]["pid"]
        processes.freeze([daemon])
    try:
        trial.wait(120)
    finally:
        trial.kill()
        os.kill(daemon, signal.SIGCONT)
