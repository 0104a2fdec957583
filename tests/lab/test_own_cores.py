"""tests/own_cores.py, on which the stages of CI rely to stay out of each other's way."""

import json
import os
import subprocess
import sys

import own_cores
import pytest

# Prints its cores, and holds them until its input ends.
HOLDER = "import os, sys; print(sorted(os.sched_getaffinity(0)), flush=True); sys.stdin.read()"


def start(folder, count, program=HOLDER):
    command = [own_cores.__file__, "run", folder, str(count), "stage", sys.executable, "-c"]
    return subprocess.Popen([*command, program], stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def cores_of(holder):
    return set(json.loads(holder.stdout.readline()))


def test_no_core_is_shared_and_a_killed_holder_frees_its_own(tmp_path):
    allowed = os.sched_getaffinity(0)
    if len(allowed) < 2:
        pytest.skip("needs two cores")
    with start(tmp_path, len(allowed) - 1) as first, start(tmp_path, 1) as second:
        many, one = cores_of(first), cores_of(second)
        assert many == allowed - one and len(one) == 1
        with start(tmp_path, 1) as third:
            second.kill()
            assert cores_of(third) == one


def test_a_machine_with_too_few_cores_gives_all_and_the_status_is_the_commands(tmp_path):
    with start(tmp_path, 10_000, HOLDER + "; sys.exit(3)") as holder:
        assert cores_of(holder) == os.sched_getaffinity(0)
    assert holder.returncode == 3
    assert json.loads((tmp_path / "log").read_text())["cores"] == sorted(os.sched_getaffinity(0))
