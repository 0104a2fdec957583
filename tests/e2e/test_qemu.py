"""Real Linux guests under stock QEMU. The lab runs them with a witness, which hashes their RAM at
each pause and resume, so an audit that passes has seen them arrive byte for byte."""

import json

import pytest
from gangway_lab.layout import read_lines
from harness import needs_root, paused_in_a_drain, scenario, vms, wait_for

GUEST = "linux-0001"


def linux(role, name="linux", **keys):
    qemu = {"role": role, **keys}
    return {"name": name, "rack": "r01", "count": 1, "memory": "192MiB", "qemu": qemu}


def cluster(*families, hosts=(1, 2)):
    return scenario(*families, hosts=hosts, host_memory="512MiB", cap="400Mbps")


def proof(lab, guest):
    return read_lines(lab.layout.guest_side_log(guest))[-1]


def test_linux_moves_from_a_to_b_to_c_and_survives_an_abort_with_its_connection_open(lab):
    lab.up(cluster(linux("memory"), vms(count=2), hosts=(1, 2, 2)))
    with paused_in_a_drain(lab, GUEST, "--to", "r02"):
        # Its destination's daemon forgets the move, which is then tried again.
        lab.command("strike", "kill", lab.vms()[GUEST]["destination"], "--for", "1s")
    lab.drain("r02", "--to", "r03")

    report = lab.audit()
    pauses = [pause for pause in report["pauses"] if pause["guest"] == GUEST]
    assert pauses[0]["outcome"] == "aborted"
    assert [p["destination"][:3] for p in pauses if p["outcome"] == "committed"] == ["r02", "r03"]
    assert proof(lab, GUEST)["ok"]
    if proof(lab, GUEST)["connection_kept"] is None:
        pytest.skip("all else passed, but there are no tap devices here to test a connection")
    assert proof(lab, GUEST)["connection_kept"]


def test_large_direct_reads_arrive_byte_for_byte(lab):
    """Whether tracking misses a read is a race, so the guest goes to and fro until it has."""
    lab.up(cluster(linux("disk"), hosts=(2, 2)))
    for number, (source, destination) in enumerate(10 * [("r01", "r02"), ("r02", "r01")]):
        lab.drain(source, "--to", destination)
        lab.gangway("uncordon", source)
        pause, resume = lab.log(GUEST)[-2:]
        assert resume["loaded"] and resume["sha256"] == pause["sha256"]
        report = json.loads((lab.layout.drain_reports / f"{number}.json").read_text())
        (move,) = (move for move in report["moves"] if move["outcome"] == "COMMITTED")
        if missed := move["account"]["pages"]["found_by_sweep"]:
            break
    assert lab.audit()["moves"]["committed"] == number + 1
    assert proof(lab, GUEST)["ok"]
    if not missed:
        pytest.skip("all else passed, but tracking missed nothing on this machine's disk")


def test_a_daemon_killed_in_the_pause_adopts_its_guest(lab):
    lab.up(cluster(linux("memory")))
    with paused_in_a_drain(lab, GUEST):
        lab.command("strike", "kill", "r01-h01", "--for", "1s")
    moves = lab.audit()["moves"]
    assert (moves["committed"], moves["rebooted"]) == (1, 0)


@needs_root
def test_after_a_power_loss_only_a_guest_without_a_writable_disk_is_restored(lab):
    lab.up(cluster(linux("memory"), linux("memory", "writer", own_disk=True)))
    lab.drain("r01")
    lives = {guest: len(lab.log(guest)) for guest in (GUEST, "writer-0001")}
    lab.command("strike", "power-loss", "r02", "--for", "1s")
    wait_for(lambda: all(len(lab.log(guest)) > count for guest, count in lives.items()))
    lab.audit()
    assert lab.log(GUEST)[-1].get("loaded")
    assert lab.log("writer-0001")[-1]["event"] == "start"


def test_a_guest_that_could_not_be_moved_is_refused_when_it_is_created(lab):
    lab.up(cluster(vms(count=1)))
    file = lab.folder / "vm.toml"
    file.write_text(
        '[[vm]]\nname = "db"\nmemory = "256MiB"\nqemu = { kernel = "/k", cpu_model = "host" }\n'
    )
    complaint = lab.gangway("vm", "create", file, status=2).stderr
    assert "vm.toml:4" in complaint and "its next host may lack" in complaint
    assert "db" not in lab.vms()
