"""A signal reaches the process that the lab found, and no later owner of its id."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from gangway_lab import processes, reaper, scenario
from gangway_lab.layout import Layout


def test_a_later_owner_of_an_id_is_not_signalled():
    child = subprocess.Popen(["sleep", "60"])
    (found,) = (pid for pid in processes.descendants(os.getpid()) if pid == child.pid)
    earlier = processes.Process(child.pid)
    earlier.born = b"0"
    processes.kill([earlier])
    processes.send([found], signal.SIGTERM)
    assert child.wait() == -signal.SIGTERM


@pytest.mark.skipif(os.geteuid() != 0, reason="libvirt hosts need root")
def test_a_lab_with_many_domains_has_process_ids_of_its_own(tmp_path):
    many = scenario.load(Path(__file__).parents[2] / "scenarios/tiny-160.toml")
    count_processes = lambda: sum(name.isdigit() for name in os.listdir("/proc"))
    work = reaper.with_enough_ids(many, count_processes)
    child = reaper.start(Layout(tmp_path), work, outlive=False, keep_logs=bool)
    assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 2


@pytest.mark.skipif(os.geteuid() != 0, reason="libvirt hosts need root")
def test_a_run_of_the_tests_has_too_many_process_ids_to_use_one_twice():
    """Or one lab's libvirtd, which signals a QEMU that has ended, ends a daemon of another lab."""
    assert int(Path("/proc/sys/kernel/pid_max").read_text()) >= 1 << 22
