"""Under KVM a guest's clock goes on from where it stopped, whatever its moves do."""

import emulated_host
import pytest


@pytest.mark.long
@pytest.mark.cores(2)
def test_a_kvm_guest_keeps_its_clock_though_it_has_not_run_at_its_source(tmp_path):
    words = ["/usr/bin/python3", emulated_host.ROOT / "tests/kvm/clock.py", tmp_path]
    assert emulated_host.execute(tmp_path, "6.12", words), (tmp_path / "output").read_text()
