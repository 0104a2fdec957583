"""What befalls a host with staged pages costs bytes, and never a guest."""

import json
from pathlib import Path

import pytest
from harness import needs_root, scenario, vms, wait_for
from virt import cluster, linux


def stage(lab, hosts=(2, 4)):
    """Returns the host that has most staged. No guest writes, so each later page is a resend."""
    lab.up(scenario(vms(count=4, dirty="0kB/s"), hosts=hosts, cap="400Mbps"))
    lab.stage("r01")
    return max(
        (host for host in lab.hosts() if host.startswith("r02")), key=lambda h: stored(lab, h)
    )


def stored(lab, host):
    vault = f"/proc/{lab.hosts()[host]['pid']}/root{lab.layout.host(host).data_dir}/vault"
    return sum(size_of(log) for log in Path(vault).glob("*.log"))


def size_of(file):
    try:
        return file.stat().st_size
    except FileNotFoundError:
        return 0


def drained(lab):
    """The drain's own report, after the audit has compared it with the hosts' logs."""
    report = lab.audit()
    assert (report["moves"]["committed"], report["moves"]["rebooted"]) == (4, 0)
    return lab.layout.load_drain_reports()[-1]["drain"]


@pytest.mark.long
@needs_root
def test_a_domain_is_staged_with_no_job_and_its_drain_uses_those_pages(lab):
    document = cluster(linux("tiny", "tiny", "32MiB"))
    document["libvirt"]["ownership"] = True
    lab.up(document)
    staged = lab.stage("r01")["staged"]["pages"]["crossed"]
    assert [line["event"] for line in lab.log("tiny-0001")] == ["start"]
    lab.drain("r01")
    assert lab.audit()["moves"]["committed"] == 1
    assert lab.layout.load_drain_reports()[-1]["drain"]["pages"]["found_on_host"] > staged / 2


def live_hosts(lab):
    hosts = json.loads(lab.gangway("host", "list", "--json").stdout)
    return sum(host["live"] for host in hosts)


@pytest.mark.long
@pytest.mark.parametrize("do", ["power-loss", pytest.param("kill", marks=pytest.mark.slow)])
def test_staged_pages_outlast_a_restart_of_their_rack(lab, do):
    stage(lab)
    lab.command("strike", do, "r02")
    wait_for(lambda: live_hosts(lab) == 2)
    lab.command("undo", do)
    wait_for(lambda: live_hosts(lab) == 6)
    lab.drain("r01")
    assert drained(lab)["pages"]["crossed"] == 0


@pytest.mark.slow
def test_staged_pages_outlast_their_coordinator(lab):
    stage(lab)
    lab.command("strike", "kill", "coordinator")
    lab.drain("r01")
    assert drained(lab)["pages"]["crossed"] == 0


@pytest.mark.long
@pytest.mark.parametrize(
    "do",
    [
        pytest.param("disk-full", marks=needs_root),
        *(pytest.param(do, marks=pytest.mark.slow) for do in ("wipe", "corrupt", "power-loss")),
    ],
)
def test_a_host_loses_its_staged_pages_before_the_drain(lab, do):
    """The host that loses power never returns, so others take its place."""
    holder = stage(lab)
    lab.command("strike", do, holder)
    if do == "wipe":
        lab.command("undo", do)
    if do == "disk-full":
        wait_for(lambda: "of staged pages" in lab.layout.host(holder).log.read_text())
    lab.drain("r01")
    drain = drained(lab)
    assert 0 < drain["resent"] <= drain["staged"]["pages"]["crossed"]
    if do in ("corrupt", "disk-full"):
        assert any("staged copy" in cause for cause in drain["resent_by_cause"])


@pytest.mark.slow
@pytest.mark.parametrize(
    "do", ["wipe", "corrupt", pytest.param("disk-full", marks=needs_root), "power-loss"]
)
def test_a_host_loses_its_staged_pages_during_the_drain(lab, do):
    """One source is away until then, so its guests have yet to move."""
    stage(lab, hosts=(4, 4))
    plan = json.loads(lab.gangway("drain", "r01", "--dry-run", "--json").stdout)["moves"]
    last = plan[0]
    lab.command("strike", "kill", last["source"])
    drain = lab.start_drain("r01")
    wait_for(lambda: sum(len(vm["image_hosts"]) == 2 for vm in lab.vms().values()) == 3)
    lab.command("strike", do, last["destination"])
    if do == "wipe":
        lab.command("undo", do)
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert drained(lab)["resent"] > 0


@pytest.mark.long
def test_a_host_that_was_away_at_the_cancellation_erases_its_staged_pages(lab):
    holder = stage(lab)
    lab.command("strike", "kill", holder)
    (staging,) = json.loads(lab.gangway("drains", "list", "--json").stdout)
    lab.gangway("drains", "cancel", staging["id"])
    lab.command("undo", "kill")
    wait_for(lambda: not any(stored(lab, host) for host in lab.hosts() if host.startswith("r02")))
