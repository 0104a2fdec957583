"""The lab itself: with fewer privileges, interrupted, and spread over machines."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from gangway_lab.layout import Layout
from harness import BIN, execute, needs_root, scenario, vms, wait_for
from virt import cluster, linux


@pytest.mark.long
def test_on_loopback_it_says_what_it_could_not_measure(lab):
    report = lab.run(scenario(vms(count=2)), "--loopback")
    assert (report["result"], report["core_bytes"], report["peak_over_cap"]) == (
        "drained",
        None,
        None,
    )
    assert report["unmeasured"]


@pytest.mark.long
def test_hosts_are_confined_to_their_cores_and_guests_keep_them_busy(lab):
    document = scenario(vms(count=1, busy=0.5), hosts=(1, 2))
    document["racks"][0]["host_cores"] = 1
    lab.up(document)
    daemon, guest = lab.hosts()["r01-h01"]["pid"], lab.log("web-0001")[0]["pid"]
    assert os.sched_getaffinity(daemon) == os.sched_getaffinity(guest)
    assert len(os.sched_getaffinity(guest)) == 1
    wait_for(lambda: processes.cpu_seconds(guest) > 0.5)


@needs_root
@pytest.mark.long
def test_a_domain_stays_on_its_hosts_cores_although_libvirt_resets_its_affinity(lab):
    document = cluster(linux("tiny", "tiny", "32MiB"), hosts=(1, 1))
    document["libvirt"]["ownership"] = True
    document["racks"][0]["host_cores"] = 1
    lab.up(document)
    daemon, qemu = lab.hosts()["r01-h01"]["pid"], lab.log("tiny-0001")[0]["pid"]
    assert os.sched_getaffinity(qemu) == os.sched_getaffinity(daemon)
    lab.drain("r01")
    assert os.sched_getaffinity(lab.log("tiny-0001")[-1]["pid"]) == os.sched_getaffinity(0)


def test_a_sync_takes_a_second_while_a_disk_is_slow(tmp_path):
    (tmp_path / "slow").touch()
    began = time.monotonic()
    execute("gangway-slow-sync", tmp_path / "slow", "sync", "--data", tmp_path / "slow")
    assert time.monotonic() - began >= 1


@needs_root
def test_without_root_it_uses_a_user_namespace(lab):
    shutil.copytree(BIN, lab.folder / "bin")
    file, report = lab.write(scenario(vms(count=2))), lab.folder / "report.json"
    os.chown(lab.folder, 65534, 65534)
    nobody = {"user": 65534, "group": 65534, "extra_groups": [], "cwd": lab.folder}
    nobody["env"] = os.environ | {"GANGWAY_LAB_SCRATCH": str(lab.folder)}
    if subprocess.run(["unshare", "-Urn", "true"], **nobody).returncode:
        pytest.skip("user namespaces are refused here")
    output = execute(
        lab.folder / "bin/gangway-lab", "run", file, "--report", report, **nobody
    ).stdout
    last_line = r"drain [\d.]+ s, [\d.]+x floor, p99 pause \d+ ms, core [\d.]+ MB, audit passed"
    assert re.fullmatch(last_line, output.splitlines()[-1])
    assert 0 < json.loads(report.read_text())["peak_over_cap"] <= 1


@pytest.mark.long
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL], ids=["Ctrl-C", "SIGKILL"])
def test_nothing_is_left_after_an_interruption(lab, number):
    scratch = lab.folder / "scratch"
    scratch.mkdir()
    command = [BIN / "gangway-lab", "run", lab.write(scenario(cap="2Mbps")), "--ext4"]
    running = subprocess.Popen(command, env=os.environ | {"GANGWAY_LAB_SCRATCH": str(scratch)})
    wait_for(lambda: any(file.stat().st_size for file in scratch.glob("*/hosts/*/arrivals")))
    births = {pid: processes.birth(pid) for pid in processes.descendants(running.pid)}
    running.send_signal(number)
    assert running.wait(60) != 0
    wait_for(lambda: not any(born and processes.birth(pid) == born for pid, born in births.items()))
    assert not list(scratch.iterdir())
    backing_files = Path("/sys/block").glob("loop*/loop/backing_file")
    assert str(scratch) not in subprocess.getoutput(
        f"cat /dev/null {' '.join(map(str, backing_files))}"
    )


@pytest.mark.long
@needs_root
def test_on_separate_machines_with_a_power_loss(lab):
    """The machines are addresses in one network namespace, and this test is the outside tool."""
    network = subprocess.Popen(
        ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec cat"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    network.stdout.readline()
    plan, count = lab.folder / "plan", 3 + 2 + 3
    (lab.folder / "addresses").write_text("".join(f"127.1.0.{n + 1}\n" for n in range(count)))
    file = lab.write(scenario(vms(count=8), cap="24Mbps"))
    execute(
        "gangway-lab",
        "prepare",
        file,
        "--addresses",
        lab.folder / "addresses",
        "--dir",
        plan,
        "--witness",
    )

    def on(index, verb, *arguments):
        inside = ["nsenter", f"--net=/proc/{network.pid}/ns/net", BIN / "gangway-lab"]
        return subprocess.Popen(
            [*inside, verb, "--dir", plan, "--logs", lab.folder / f"logs{index}", *arguments]
        )

    def boot(index):
        return on(index, "host", "--index", str(index), "--data", lab.folder / f"data{index}")

    def receiver():
        logs = lab.folder.glob("logs*/boot-001/guests/web-000[1-7].jsonl")
        return next(
            (log for log in logs if '"loaded":true' in log.read_text().replace(" ", "")), None
        )

    machines = [boot(index) for index in range(count)]
    layouts = [Layout(lab.folder / f"logs{index}/boot-001") for index in range(3, count)]
    holds = [Breakpoints(layout) for layout in layouts]
    try:
        wait_for(lambda: all(layout.guests.exists() for layout in layouts))
        for hold in holds:  # so the drain outlasts the loss of power
            hold.set("web-0008", "resumed", None)
        machines.append(driver := on(0, "drive"))
        victim = int(wait_for(receiver).parents[2].name.removeprefix("logs"))
        machines[victim].terminate()
        machines[victim].wait()
        machines[victim] = boot(victim)
        logs = lambda: lab.folder.glob(f"logs{victim}/boot-002/hosts/*/gangwayd.log")
        wait_for(lambda: any("ready, with" in log.read_text() for log in logs()))
        for hold in holds:
            hold.release("web-0008", "resumed", None)
        assert driver.wait(300) == 0
        packs = [lab.folder / f"{index}.pack" for index in range(count)]
        assert not any(
            on(n, "pack", "--out", pack, "--one-in", "2").wait() for n, pack in enumerate(packs)
        )
    finally:
        for process in (*machines, network):
            process.terminate()
            process.wait()
    execute("gangway-lab", "collate", "--dir", plan, *packs, "--report", lab.folder / "report.json")
    report = json.loads((lab.folder / "report.json").read_text())
    assert [fault["do"] for fault in report["faults"]] == ["power-loss"]
    assert report["moves"]["restored"] > 0
    assert 0.5 < report["peak_over_cap"] <= 1


@needs_root
@pytest.mark.long
def test_a_lab_with_ownership_leaves_no_count_of_users_on_the_builds_kernel(lab):
    """Gangway would refuse the domains of any later lab whose QEMU has another user."""
    document = cluster(linux("web", "memory"), hosts=(1, 1), user="root")
    document["libvirt"]["ownership"] = True
    lab.up(document)
    assert "trusted.libvirt.security.ref_dac" not in os.listxattr(BIN / "../lib/gangway-lab/kernel")
