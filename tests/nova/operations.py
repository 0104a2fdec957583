"""Each of Nova's operations during and after a move, with and without a fault at either end.

`make campaigns ONLY=nova-operations` runs it. In each case every operation has an instance of its
own, and all meet the same fault. faults.py has deletions and evacuations.
"""

import contextlib
import itertools
import os
import re
import tempfile
import threading
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from gangway_lab import linux
from moves import held, strike
from nova_case import Command, SiteWithSsh, compute, launch, need, new_volume, say, within
from nova_lab import cloud, instances
from nova_lab.api import NEUTRON, NOVA, Refusal
from nova_records import differences


def act(action, arguments=None):
    return lambda server: server.act(action, arguments)


def attach_volume(server):
    body = {"volumeAttachment": {"volumeId": new_volume(server._api)}}
    server._api.post(NOVA, f"/servers/{server.id}/os-volume_attachments", body)


def detach_volume(server):
    path = f"/servers/{server.id}/os-volume_attachments"
    for each in server._api.get(NOVA, path)["volumeAttachments"]:
        if each["volumeId"] != server.volume:
            server._api.delete(NOVA, f"{path}/{each['volumeId']}")


def attach_port(server):
    network = server._api.get(NEUTRON, "/v2.0/networks")["networks"][0]["id"]
    body = {"interfaceAttachment": {"net_id": network}}
    server._api.post(NOVA, f"/servers/{server.id}/os-interface", body)


def detach_port(server):
    path = f"/servers/{server.id}/os-interface"
    for each in server._api.get(NOVA, path)["interfaceAttachments"]:
        if each["port_id"] != server._port["id"]:
            server._api.delete(NOVA, f"{path}/{each['port_id']}")


# `event` is the step of nova-compute that must succeed, and `status` the instance's afterwards.
Order = namedtuple("Order", "event give status", defaults=["ACTIVE"])
Operation = namedtuple("Operation", "order undo before", defaults=[None, None])
ADD_VOLUME = Order("attach_volume", attach_volume)
DROP_VOLUME = Order("detach_volume", detach_volume)
ADD_PORT = Order("attach_interface", attach_port)
DROP_PORT = Order("detach_interface", detach_port)
PAUSE = Order("pause_instance", act("pause"), "PAUSED")
UNPAUSE = Order("unpause_instance", act("unpause"))
MIGRATE = act("os-migrateLive", {"host": None, "block_migration": False})
OPERATIONS = {
    "stop": Operation(
        Order("stop_instance", act("os-stop"), "SHUTOFF"), Order("start_instance", act("os-start"))
    ),
    "soft reboot": Operation(Order("reboot_instance", act("reboot", {"type": "SOFT"}))),
    "hard reboot": Operation(Order("reboot_instance", act("reboot", {"type": "HARD"}))),
    "pause": Operation(PAUSE, UNPAUSE),
    "suspend": Operation(
        Order("suspend_instance", act("suspend"), "SUSPENDED"),
        Order("resume_instance", act("resume")),
    ),
    "rescue": Operation(
        Order("rescue_instance", act("rescue", {}), "RESCUE"),
        Order("unrescue_instance", act("unrescue")),
    ),
    "rebuild": Operation(Order("rebuild_instance", act("rebuild", {"imageRef": instances._IMAGE}))),
    "shelve": Operation(
        Order("shelve_instance", act("shelve"), "SHELVED_OFFLOADED"),
        Order("unshelve_instance", act("unshelve")),
    ),
    "snapshot": Operation(Order("snapshot_instance", act("createImage", {"name": "copy"}))),
    "attach volume": Operation(ADD_VOLUME, DROP_VOLUME),
    "detach volume": Operation(DROP_VOLUME, before=ADD_VOLUME),
    "attach port": Operation(ADD_PORT, DROP_PORT),
    "detach port": Operation(DROP_PORT, before=ADD_PORT),
    "cold migration": Operation(
        Order("finish_resize", act("migrate"), "VERIFY_RESIZE"),
        Order("confirm_resize", act("confirmResize")),
    ),
    # Under software emulation, QEMU 7.2's own migration can miss a running guest's writes.
    "live migration": Operation(
        Order("post_live_migration_at_destination", MIGRATE, "PAUSED"), UNPAUSE, PAUSE
    ),
}
CALLS = "attach volume", "attach port"  # whose caller is told if the source's nova-compute dies
MIGRATIONS = "cold migration", "live migration"  # which fail if they cross a move
SAME_TAP = "suspend", "rescue"  # which replace a tap, and do not plug its port again
FAULTS = [(None, None), *itertools.product(["nova-compute", "gangwayd"], ["source", "dest"])]


def for_all(work, *arguments):
    with ThreadPoolExecutor(len(OPERATIONS)) as pool:
        return list(pool.map(work, *arguments))


@pytest.fixture(scope="module")
def site():
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    made = SiteWithSsh(Path(tempfile.mkdtemp(prefix="gangway-nova-", dir=scratch)))
    made.root.chmod(0o711)
    cloud.up(
        made, {}, DEFAULT={"rpc_response_timeout": 60}, libvirt={"wait_soft_reboot_seconds": 1}
    )
    yield made
    cloud.down(made, keep_logs=False)


@pytest.fixture(scope="module")
def servers(site):
    hosts = itertools.cycle(["r01-h01", "r01-h02"])
    made = for_all(lambda _, host: launch(site, host), OPERATIONS, hosts)
    yield dict(zip(OPERATIONS, made))
    for_all(lambda server: server._api.delete(NOVA, f"/servers/{server.id}"), made)


class Given:
    """An order that Nova has been given. `refusal` is its answer, unless it has accepted it."""

    def __init__(self, server, order):
        self._server, self._order, self.refusal = server, order, None
        self._path = f"/servers/{server.id}/os-instance-actions"
        self._earlier = self._requests()
        try:
            order.give(server)
        except Refusal as refusal:
            self.refusal = refusal

    def _requests(self):
        listed = self._server._api.get(NOVA, self._path)["instanceActions"]
        return {each["request_id"] for each in listed}

    def _results(self):
        return [
            event["result"]
            for each in self._requests() - self._earlier
            for action in [self._server._api.get(NOVA, f"{self._path}/{each}")["instanceAction"]]
            for event in action["events"]
            if event["event"] == f"compute_{self._order.event}" and event["result"]
        ]

    def check(self):
        assert not self.refusal, self.refusal
        results = within(150, self._results, rest=3)
        assert results == ["Success"], (self._order.event, results, self._server.state())
        status = self._order.status
        is_done = lambda: self._server.state()[:2] == (status, None)
        assert within(60, is_done, rest=2), (self._order.event, self._server.state())


def check_records(server):
    def wrong():
        found = differences(server)
        if server.state()[0] == "SHELVED_OFFLOADED":  # Nova 26 leaves each port one binding
            is_left = lambda party, rows: party.startswith("port ") and len(rows) == 1
            return {party: pair for party, pair in found.items() if not is_left(party, pair[0])}
        return found

    assert within(90, lambda: not wrong(), rest=5), wrong()


def reopen_tap(site, server):
    """Open vSwitch in user space keeps using a tap that has gone. The port must still be plugged."""
    tap, ovs = f"tap{server._port['id'][:11]}", ("ovs-vsctl", "set", "Interface")
    for kind in ("unknown", "system"):
        site.run(*ovs, tap, f"type={kind}", on=compute(site, server.host()))


@contextlib.contextmanager
def none_runs_twice(servers):
    doubled, done = set(), threading.Event()

    def count():
        while not done.wait(0.2):
            doubled.update(name for name, each in servers.items() if each.running_copies() > 1)

    with ThreadPoolExecutor() as pool:
        counting = pool.submit(count)
        try:
            yield
        finally:
            done.set()
    counting.result()
    assert not doubled


def start_moves(site, servers):
    """One for each host, since one move prepares only some instances of each of its hosts."""
    domains = {}
    for each in servers:
        to = "r02" if each.rack() == "r01" else "r01"
        domains.setdefault((each.host(), to), []).append(each.domain)
    return [
        Command(site, "vm", "move", *names, "--to", to, "--max-pause", "5m")
        for (_, to), names in domains.items()
    ]


def all_wait_or_have_failed(site, servers, hosts):
    """Nova never ends a cold migration whose own destination dies while it claims room."""
    cold, live = (servers[name].migrations()[-1]["status"] for name in MIGRATIONS)
    if cold != "error" or live not in ("accepted", "error"):
        return False
    casts = len(servers) - len(CALLS + MIGRATIONS) + (live == "accepted")
    notes = lambda host: linux.tool(
        site.lab.host(host).enter, "ls", f"/var/lib/gangway-{host}/orders"
    )
    return sum(notes(host).count(".json") for host in hosts) == casts


@pytest.mark.parametrize("fault, end", FAULTS)
@pytest.mark.parametrize("when", ["completing", "preparing", "afterwards"])
def test_each_order_takes_effect_and_all_records_agree(site, servers, when, fault, end):
    """An order in the preparation makes its instance stay. In the completion it follows it."""

    def prepare(name):
        if before := OPERATIONS[name].before:
            Given(servers[name], before).check()

    def give(name):
        if when != "afterwards":
            servers[name].act("os-resetState", {"state": "active"})  # or Nova refuses at once
        return Given(servers[name], OPERATIONS[name].order)

    def judge(name):
        server, undo = servers[name], OPERATIONS[name].undo
        given = give(name) if when == "afterwards" else orders[name].result()
        if when != "afterwards" and name in MIGRATIONS:
            need("no task", lambda: not server.task(), rest=3)
            if name == "live migration" and server.state()[0] == "ACTIVE":  # by the reset
                Given(server, OPERATIONS["hard reboot"].order).check()
            undo = undo if server.state()[0] != "ACTIVE" else None
        elif given.refusal and name in CALLS and name in lost_their_source:
            undo = None
        else:
            given.check()
        if undo:
            if name != "cold migration":  # which has two hosts until it is confirmed
                check_records(server)
            Given(server, undo).check()
        if name in SAME_TAP:
            reopen_tap(site, server)
        check_records(server)
        assert server.state()[0] == "ACTIVE" and within(120, server.answers, rest=2)
        assert b"FAILED" not in (site.instances / server.id / "console.log").read_bytes()

    def verdict(name):
        try:
            judge(name)
        except Exception as error:
            say(f"{name} ({servers[name].id}): {error!r}")
            return name

    for_all(prepare, servers)
    with none_runs_twice(servers), ThreadPoolExecutor(len(servers)) as pool:
        with contextlib.ExitStack() as holds:
            phase = "completing" if when == "afterwards" else when
            caught = [holds.enter_context(held(site, each, phase)) for each in servers.values()]
            moves = start_moves(site, servers.values())
            need(phase, lambda: all(is_caught() for is_caught in caught))
            migrations = [each.migrations()[-1] for each in servers.values()]
            hosts = lambda end: {each[f"{end}_compute"] for each in migrations}
            if when != "afterwards":
                orders = {name: pool.submit(give, name) for name in servers}
                need("the orders", lambda: all_wait_or_have_failed(site, servers, hosts("source")))
            # The instances go in both directions, so one's destination may be another's source.
            killed = hosts(end) if fault == "nova-compute" and when != "afterwards" else ()
            lost_their_source = [
                name for name, each in zip(servers, migrations) if each["source_compute"] in killed
            ]
            mends = [strike(site, fault, host) for host in hosts(end)] if fault else []
        for mend in mends:
            mend()
        for move in moves:
            assert move.end(400) in (0, 3)  # 3 if an order has stopped a guest, even after its move
            assert when == "preparing" or re.search(r"Moved (\d+) of \1 guest", move.text())
        wrong = list(filter(None, for_all(verdict, servers)))
    assert not wrong
