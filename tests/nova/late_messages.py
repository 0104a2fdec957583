"""A message of an earlier migration changes nothing, in whichever phase of a later one it comes.

`make campaigns ONLY=nova-disks` runs this. step_cases.py has the quick form.
"""

import contextlib
import os
import subprocess

import pytest
from gangway_lab import libvirt_host, linux
from gangway_lab.errors import LabError
from moves import held, never_twice, strike
from nova_lab import cloud, servers
from nova_lab.api import NOVA, Api
from nova_lab.site import CONTROLLER, PATIENCE
from queue_tap import QueueTap

pytestmark = pytest.mark.slow

HOME, AWAY = "r01-h01", "r02-h01"
PHASES = "preparing", "copying", "paused", "decided", "completing"
STEPS = """
    check_can_live_migrate_destination live_migration pre_live_migration live_migration_abort
    remove_volume_connection rollback_live_migration_at_destination
    post_live_migration_at_destination
""".split()
RECORDS = """
    SELECT host, node, vm_state, task_state, cleaned FROM nova.instances;
    SELECT uuid, status, dest_compute FROM nova.migrations;
    SELECT attachment_id, connection_info FROM nova.block_device_mapping;
    SELECT host, status, profile FROM neutron.ml2_port_bindings;
    SELECT id, attached_host, deleted FROM cinder.volume_attachment;
    SELECT consumer_id, resource_provider_id, used FROM placement.allocations;
"""


@pytest.fixture(scope="module")
def site():
    with cloud.temporary({"vm-1": HOME}, local_disks=True) as made:
        yield made


@pytest.fixture(scope="module")
def server(site):
    return servers.watch_all(site)[0]


@pytest.fixture(scope="module")
def tap(site):
    return QueueTap(site)


def move(site, server, host):
    words = "vm", "move", server.domain, "--to", host, "--max-pause", "5m"
    return subprocess.Popen(site.gangway(*words))


def finish(site, server, command, host):
    assert command.wait(PATIENCE) == 0
    server.check(host.split("-")[0])


def ask_databases(site, queries):
    client = site.on_controller, "mariadb", "--no-defaults", "-Nh", CONTROLLER
    return linux.tool(*client, script=queries).splitlines()


def everything(site, server):
    found = {"records": ask_databases(site, RECORDS)}
    for host in (HOME, AWAY):
        folder = site.instances_of(host) / server.id
        found[host] = sorted(os.listdir(folder)) if folder.exists() else None
        found[host, "domains"] = libvirt_host.virsh(site.lab.host(host), "list", "--all")
    return found


def once_still(site, server):
    """A held move may still be finishing what it did last."""
    looks = [everything(site, server)]
    site.wait_for(
        "rest", lambda: looks.append(everything(site, server)) or looks[-3:-2] == looks[-1:]
    )
    return looks[-1]


def fail_novas_own(site, server):
    """Its rollback orders the destination to delete the folder."""
    (site.instances_of(AWAY) / server.id).mkdir()
    with pytest.raises(LabError):
        server.migrate(AWAY)
    server.wait_for_agreement()


def abort(site, server):
    """Returns once the source has heard of it."""
    query = "SELECT id FROM nova.instance_actions_events WHERE event LIKE '%abort' AND result > ''"
    before = ask_databases(site, query)
    Api(site).delete(NOVA, f"/servers/{server.id}/migrations/{server.migrations()[-1]['id']}")
    site.wait_for("the abort", lambda: ask_databases(site, query) != before)


def abort_gangways(site, server):
    with held(site, server, "copying") as is_caught:
        command = move(site, server, AWAY)
        site.wait_for("the move", is_caught)
        abort(site, server)
    assert command.wait(PATIENCE) != 0
    server.wait_for_agreement()


@pytest.fixture(scope="module")
def earlier(site, server, tap):
    """The messages of two migrations that have failed, and of one in each direction."""
    fail_novas_own(site, server)
    abort_gangways(site, server)
    for host in (AWAY, HOME):
        finish(site, server, move(site, server, host), host)
    messages = [each for each in tap.take() if each[1]["method"] in STEPS]
    assert {message["method"] for _, message in messages} == set(STEPS)
    return messages


def deliver_in_vain(site, server, tap, messages, when):
    before = once_still(site, server)
    for key, message in messages:
        tap.deliver(key, message)
    assert everything(site, server) == before, when


def test_a_late_rollback_leaves_the_disks_that_were_handed_over(site, server, tap, earlier):
    rollbacks = [each for each in earlier if each[1]["args"].get("destroy_disks")]
    with held(site, server, "completing") as is_caught:
        command = move(site, server, AWAY)
        site.wait_for("the handover", is_caught)
        deliver_in_vain(site, server, tap, rollbacks, "after the handover")
    finish(site, server, command, AWAY)
    finish(site, server, move(site, server, HOME), HOME)


@pytest.mark.parametrize("host", [AWAY, HOME])
def test_no_earlier_message_changes_a_later_move(site, server, tap, earlier, host):
    with never_twice(server), contextlib.ExitStack() as all_holds:
        holds = {phase: all_holds.enter_context(contextlib.ExitStack()) for phase in PHASES}
        is_caught = {p: holds[p].enter_context(held(site, server, p)) for p in PHASES}
        command = move(site, server, host)
        for phase in PHASES:
            site.wait_for(phase, is_caught[phase])
            deliver_in_vain(site, server, tap, earlier, phase)
            holds[phase].close()
        finish(site, server, command, host)
    deliver_in_vain(site, server, tap, earlier, "after its end")
    server.check(host.split("-")[0])


def test_novas_own_rollback_leaves_its_disks_until_gangwayd_answers(site, server):
    log, folder = site.logs / f"nova-compute.{AWAY}.log", site.instances_of(AWAY) / server.id
    restart = strike(site, "gangwayd", AWAY)
    with held(site, server, "preparing") as is_caught:
        server.act("os-migrateLive", {"host": AWAY, "block_migration": "auto"})
        site.wait_for("the preparation", is_caught)
        abort(site, server)
    site.wait_for("the rollback", lambda: "alone: gangwayd does not answer" in log.read_text())
    assert (folder / "disk").exists()
    restart()
    server.check("r01")
    assert not folder.exists()
