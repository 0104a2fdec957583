"""Seeds of the simulator that break a promise. See journal/release-0.2.0.md."""

import subprocess

import pytest
from harness import BIN


@pytest.mark.known_issue
@pytest.mark.xfail(reason="a known issue")
@pytest.mark.parametrize(
    "options",
    [
        pytest.param("--domains --seed 40006277", id="autostart"),
        pytest.param("--domains --staging --seed 40011179", id="TPM"),
    ],
)
def test_a_domain_keeps_all_it_had_through_a_loss_of_power(options):
    command = [BIN.parent / "tests/sim/gangway-sim", *options.split()]
    done = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stdout[-500:]
