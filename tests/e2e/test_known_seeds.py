"""Seeds of the simulator that once broke a promise. See journal/release-0.2.0.md."""

import subprocess

import pytest
from harness import BIN


@pytest.mark.long
@pytest.mark.parametrize(
    "options",
    [
        pytest.param("--domains --seed 40006277", id="autostart"),
        pytest.param("--domains --staging --seed 40011179", id="checkpoints"),
        pytest.param("--domains --staging --seed 40019223", id="resends"),
        pytest.param("--domains --staging --seed 40021198", id="autostart with a staging"),
        pytest.param("--domains --unreadable --seed 40023952", id="resends with no staging"),
    ],
)
def test_the_seed_keeps_the_promises(options):
    command = [BIN.parent / "tests/sim/gangway-sim", *options.split()]
    done = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stdout[-500:]
