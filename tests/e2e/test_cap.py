"""The cap at its edges: the lowest that a rack accepts, and bytes that outlive their leader."""

import contextlib
import json
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
from gangway_lab import tables
from harness import BIN, needs_root, scenario, transact, vms, wait_for
from uplinks import fullest_second_into, lowest_cap, peaks

pytestmark = [needs_root, pytest.mark.long]
STILL = {"dirty": "0kB/s", "pools": {}, "zero": 0, "compress": 1.0}
FAILING = b'mod("absent") = "1"\n\nput absent ' + b"x" * 500_000 + b"\n\n\n"


def status(lab):
    return json.loads(lab.gangway("status", "--json").stdout)


@contextlib.contextmanager
def running(lab, host, *command):
    inside = ["ip", "netns", "exec", lab.hosts()[host]["netns"], "sh", "-c", 'echo; exec "$@"', "-"]
    child = subprocess.Popen([*inside, *command], stdout=subprocess.PIPE)
    try:
        child.stdout.readline()  # it is in that namespace now
        yield child
        assert child.poll() is None
    finally:
        child.kill()
        child.wait()


@pytest.mark.large
def test_pages_get_half_of_a_full_racks_lowest_cap(lab):
    lab.up(scenario(vms(count=4, memory="4MiB", **STILL), hosts=(1, 32)))
    cap = lowest_cap(lab, "r02")
    lab.gangway("drain", "r01", "--cap", f"{cap - 1}Mbps", status=2)
    begin = time.monotonic_ns()
    lab.start_drain("r01", "--cap", f"{cap}Mbps")
    # Only one host is behind that uplink, so next to nothing of this is calls to the ledger.
    wait_for(lambda: time.sleep(2) or peaks(lab, begin)["r01", "out"] >= cap * 1e6 / 2, 25)


def put_a_follower_in_r01(lab):
    found = status(lab)
    followers = {member["name"] for member in found["store"] if not member["leader"]}
    name = max(followers - {found["coordinator"]})
    config = lab.layout.host(name).config
    config.write_text(tables.dumps(tomllib.loads(config.read_text()) | {"rack": "r01"}))
    lab.command("strike", "kill", name)
    lab.command("undo")
    too_low = [
        BIN / "gangway",
        "--config",
        lab.layout.client_config,
        "rack",
        "set-cap",
        "r01",
        "8Mbps",
    ]
    wait_for(lambda: subprocess.run(too_low, capture_output=True).returncode == 2)
    lab.gangway("rack", "set-cap", "r01", "400Mbps")
    for member in found["store"]:
        log = lab.layout.host(member["name"]).store_log
        wait_for(
            lambda: log.read_text().split("traffic between members is ")[-1].startswith("limited")
        )
    return name, config


def append_to_the_log(lab, member):
    assert b"FAILURE" in transact(lab, FAILING, member)


def test_a_member_gets_a_log_far_larger_than_the_database_within_the_reserve(lab):
    """A transaction that fails is in the log, and adds nothing to the database."""
    lab.up(scenario(vms(count=1, memory="16KiB", **STILL), hosts=(1, 1), cap="400Mbps"))
    name, _ = put_a_follower_in_r01(lab)
    other = min({"control-1", "control-2"} - {name})
    lab.command("strike", "partition", name)
    for _ in range(12):
        append_to_the_log(lab, other)
    reserve = lowest_cap(lab, "r01") * 1e6 / 2
    assert reserve < 8 * 12 * len(FAILING)

    def come_back():
        lab.command("undo")
        wait_for(lambda: all(member["healthy"] for member in status(lab)["store"]), 60)

    with running(lab, name, "sleep", "600") as inside:
        assert 8 * len(FAILING) < fullest_second_into(inside.pid, come_back) <= reserve


def test_a_member_that_is_up_to_date_gets_a_burst_within_the_reserve(lab):
    """So does one that was away too briefly to count as behind."""
    lab.up(scenario(vms(count=1, memory="16KiB", **STILL), hosts=(1, 1), cap="400Mbps"))
    name, _ = put_a_follower_in_r01(lab)

    def healthy_leader():
        store = status(lab)["store"]
        leaders = [member["name"] for member in store if member["leader"]]
        return all(member["healthy"] for member in store) and leaders and leaders[0]

    leader = wait_for(healthy_leader)
    reserve = lowest_cap(lab, "r01") * 1e6 / 2

    def burst():
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda _: append_to_the_log(lab, leader), range(16)))

    assert reserve < 8 * 16 * len(FAILING)
    with running(lab, name, "sleep", "600") as inside:
        assert 8 * len(FAILING) < fullest_second_into(inside.pid, burst) <= reserve


@pytest.mark.large
@pytest.mark.parametrize("moves", [400, 1600])
def test_a_control_host_catches_up_within_its_racks_reserve(lab, moves):
    """After 400 moves etcd sends its log, which is the tighter case. After 1,600 it sends a snapshot."""
    guests = vms(count=moves, rack="r03", memory="16KiB", **STILL)
    lab.up(scenario(guests, hosts=(1, 4, 4), cap="400Mbps"))
    name, config = put_a_follower_in_r01(lab)
    lab.command("strike", "partition", name)
    lab.drain("r03", "--to", "r02")
    reserve = lowest_cap(lab, "r01") * 1e6 / 2  # moves may be using the other half

    def come_back():
        lab.command("undo")
        time.sleep(15)
        assert all(member["healthy"] for member in status(lab)["store"])

    def start_without_its_member():
        with running(lab, name, BIN / "gangwayd", "--config", config):
            time.sleep(10)

    with running(lab, name, "sleep", "600") as inside:
        assert 9e6 < fullest_second_into(inside.pid, come_back) <= reserve
        for start in (come_back, start_without_its_member):
            lab.command("strike", "kill", name)
            assert fullest_second_into(inside.pid, start) <= reserve


def nft(namespace, rules):
    command = ["ip", "netns", "exec", namespace, "nft", "-f", "-"]
    subprocess.run(command, input=rules, text=True, check=True)


def lose(namespace, hook, table, packets):
    chain = f"chain only {{ type filter hook {hook} priority 0; {packets} drop; }}"
    nft(namespace, f"table ip {table} {{ {chain}; }}")


def test_bytes_that_are_stuck_in_a_socket_do_not_pass_a_new_leaders_cap(lab):
    """A sender's large packets are lost in the core, and small ones pass, so its connections stay alive. Its
    rack's leader dies, and it can reach neither the next one nor the store. The rack that it sends to loses the
    store too, and so does not hear that those moves are aborted. Then the path mends."""
    guests = vms(count=15, memory="16MiB", **STILL)
    lab.up(scenario(guests, hosts=(3, 2, 2), cap="40Mbps", host_memory="256MiB"))
    (leader,) = [each["leader"] for each in status(lab)["racks"] if each["name"] == "r01"]
    other, sender = sorted({"r01-h01", "r01-h02", "r01-h03"} - {leader})
    rack, address = (lab.hosts()[sender][key] for key in ("netns", "address"))
    core = rack.removesuffix("r01") + "core"
    lab.start_drain(sender, "--to", "r02")
    lab.start_drain(other, "--to", "r03")
    time.sleep(4)

    lose(core, "forward", "storeless", "ip saddr 10.2.0.0/16 ip daddr 10.0.0.0/24")
    lose(core, "forward", "large", f"ip saddr {address} meta length > 300")
    time.sleep(0.3)  # it takes all the grants that it may hold
    lose(rack, "output", "apart", f"ip saddr {address} ip daddr != 10.2.0.0/16")
    lab.command("strike", "kill", leader)
    begin = time.monotonic_ns()
    time.sleep(4.5)  # TCP tries again 3.0 s and 6.2 s after the loss
    nft(core, "delete table ip large")
    time.sleep(5)
    assert peaks(lab, begin)["r01", "out"] <= 40e6
