"""A signal reaches the process that the lab found, and no later owner of its id."""

import os
import signal
import subprocess

from gangway_lab import processes


def test_a_later_owner_of_an_id_is_not_signalled():
    child = subprocess.Popen(["sleep", "60"])
    (found,) = (pid for pid in processes.descendants(os.getpid()) if pid == child.pid)
    earlier = processes.Process(child.pid)
    earlier.born = b"0"
    processes.kill([earlier])
    processes.send([found], signal.SIGTERM)
    assert child.wait() == -signal.SIGTERM
