"""One fault at a time. Each must strike, the drain must end by itself, and the audit must pass."""

import pytest
from harness import PAGES, needs_namespaces, needs_root, scenario, vms, wait_for


def case(at, do, target, lasts="3s", long=True):
    needs = {"disk-full": needs_root, "partition": needs_namespaces, "one-way": needs_namespaces}
    marks = [needs[do]] if do in needs else []
    if long:
        marks.append(pytest.mark.long)
    fault = {"at": at, "do": do, "target": target, "for": lasts}
    return pytest.param(fault, id=f"{do} {target} at {at}", marks=marks)


@pytest.mark.parametrize(
    "fault",
    [
        case("25%", "kill", "source"),
        case("25%", "kill", "destination"),
        case("25%", "kill", "dedup-server"),
        case("25%", "kill", "rack-lead"),
        case("25%", "kill", "coordinator"),
        case("paused", "kill", "source"),
        case("paused", "kill", "destination"),
        case("committed", "kill", "source"),
        case("committed", "kill", "destination"),
        case("resumed", "kill", "r02"),
        case("resumed", "power-loss", "destination"),
        case("25%", "pause", "holder", "6s"),
        case("25%", "pause", "rack-lead", "6s"),
        case("25%", "pause", "coordinator", "8s"),
        case("paused", "pause", "store-quorum", "6s"),
        case("25%", "partition", "r02", "6s"),
        case("25%", "partition", "store-leader", "6s"),
        case("paused", "partition", "source", "6s"),
        case("committed", "partition", "destination", "6s", long=False),
        case("25%", "one-way", "source", "6s"),
        case("paused", "one-way", "destination", "6s"),
        case("25%", "power-loss", "holder", None),
        case("25%", "power-loss", "r02"),
        case("25%", "power-loss", "store-quorum"),
        case("1s", "power-loss", "source"),
        case("paused", "power-loss", "source"),
        case("committed", "power-loss", "destination"),
        case("25%", "wipe", "holder"),
        case("25%", "wipe", "store-leader"),
        case("end", "wipe", "destination"),
        case("25%", "stale-disk", "holder"),
        case("25%", "stale-disk", "store-leader"),
        case("25%", "disk-full", "destination", "6s"),
        case("25%", "disk-full", "store-leader", "6s"),
        case("25%", "slow-disk", "destination", None),
        case("25%", "slow-disk", "store-leader", "6s"),
        case("25%", "corrupt", "holder", None),
    ],
)
def test_one_fault(lab, fault):
    document = scenario(vms(count=12), hosts=(3, 4), cap="24Mbps", faults=[fault])
    report = lab.run(document, "--witness")
    assert report["faults"][0]["struck_at_seconds"] is not None
    assert report["result"] == "drained"


@pytest.mark.long
@needs_root
def test_a_host_comes_back_with_a_disk_that_is_both_empty_and_full(lab):
    faults = [
        {"at": "1s", "do": "wipe", "target": "r01-h01", "for": "1s"},
        {"at": "1200ms", "do": "disk-full", "target": "r01-h01", "for": "6s"},
    ]
    report = lab.run(scenario(vms(count=12), hosts=(3, 4), cap="24Mbps", faults=faults))
    assert report["result"] == "drained"


@pytest.mark.long
def test_pages_outlive_their_only_holder(lab):
    """scenarios/wide-holder.toml in small. The heirs cannot leave until the holder is gone."""
    elder = vms("elder", 1, zero=0.0, pools={"os": 0.5}, dirty="0kB/s")
    heirs = vms("heir", 4, rack="r02", zero=0.45, pools={"os": 0.5}, dirty="0kB/s")
    lab.up(scenario(elder, heirs, hosts=(1, 1, 4)) | {"pools": {"os": {"size": "4MiB"}}})
    lab.command("strike", "kill", "r02")
    drain = lab.start_drain("r01", "r02")
    wait_for(lambda: lab.log("elder-0001")[-1]["host"].startswith("r03"))
    (holder,) = lab.command("strike", "wipe", "elder-0001")
    assert holder.startswith("r03")
    assert all(len(lab.log(f"heir-{number:04}")) == 1 for number in range(1, 5))
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    pages = lab.audit()["pages"]
    assert (pages["duplicates"], pages["resent"]) == (0, 0)
    crossed = [
        move["stats"]["pages"]["crossed"]
        for move in lab.layout.load_drain_reports()[0]["moves"]
        if move["guest"].startswith("heir") and move["outcome"] == "COMMITTED"
    ]
    assert len(crossed) == 4 and max(crossed) < PAGES / 10


@pytest.mark.long
def test_resends_are_counted_though_their_rack_has_lost_every_disk(lab):
    """Only the elder's source still knows what crossed first."""
    elder = vms("elder", 1, zero=0.0, pools={"os": 0.5}, dirty="0kB/s")
    heirs = vms("heir", 2, rack="r02", zero=0.45, pools={"os": 0.5}, dirty="0kB/s")
    lab.up(scenario(elder, heirs, hosts=(1, 1, 2, 2)) | {"pools": {"os": {"size": "4MiB"}}})
    lab.command("strike", "kill", "r02")
    lab.gangway("cordon", "r04")
    drain = lab.start_drain("r01", "r02")
    wait_for(lambda: lab.log("elder-0001")[-1]["host"].startswith("r03"))
    lab.gangway("uncordon", "r04")
    lab.drain("r03")  # or the elder would be rebooted there, and lend its pages
    lab.gangway("uncordon", "r03")
    lab.gangway("cordon", "r04")
    lab.command("strike", "wipe", "r03")
    lab.command("undo", "wipe")
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    pages = lab.audit()["pages"]
    assert pages["resent"] > PAGES / 10
    assert pages["uncounted"] == 0


def test_committed_guests_survive_a_blackout_and_a_wiped_disk(lab):
    lab.up(scenario(vms(count=8, dirty="500kB/s"), hosts=(2, 4)))
    lab.drain("r01")
    paused = {name: lab.log(name)[-2] for name in lab.vms()}
    # The control hosts go first, or they would begin to recover the others.
    for target in ("control-1", "control-2", "control-3", "r01", "r02"):
        lab.command("strike", "power-loss", target)
    lab.command("strike", "wipe", lab.log("web-0001")[-1]["host"])
    for target in ("r02", "control-1", "control-2", "control-3"):
        lab.command("undo", "power-loss", target)
    lab.command("undo", "wipe")
    moves = lab.audit()["moves"]
    assert (moves["restored"], moves["rebooted"]) == (8, 0)
    for name, pause in paused.items():
        assert lab.log(name)[-1]["sha256"] == pause["sha256"]
