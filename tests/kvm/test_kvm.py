"""Guests under the kernel's real KVM and vhost-net. Only counts are judged, and no time."""

import json
import shlex

import emulated_host
import pytest
from harness import BIN

PAGES = (256 << 20) // 4096
# The tests of tests/integration/guest that are skipped on a machine without KVM, swap or KSM. They
# come first, since they count faults and need a quiet host. One boot serves both parts.
SCRIPT = f"""set -e
    mkswap -q /dev/vdb; swapon /dev/vdb; echo 1 >/sys/kernel/mm/ksm/run
    {shlex.quote(str(BIN.parent / "tests/guest_integration_test"))} --gtest_also_run_disabled_tests \\
        --gtest_filter='*Kvm*:*InSwap:*Merged' --gtest_output=json:"$0"/tests.json
    swapoff /dev/vdb; echo 0 >/sys/kernel/mm/ksm/run
    exec /usr/bin/python3 tests/kvm/inside.py "$0" moves 1 1"""


@pytest.mark.cores(4)
def test_a_kvm_domain_has_the_short_pause_and_arrives_unchanged(tmp_path):
    succeeded = emulated_host.execute(tmp_path, "6.12", ["sh", "-c", SCRIPT, tmp_path])
    assert succeeded, (tmp_path / "output").read_text()
    suites = json.loads((tmp_path / "tests.json").read_text())["testsuites"]
    assert {test["result"] for suite in suites for test in suite["testsuite"]} == {"COMPLETED"}

    result = json.loads((tmp_path / "result.json").read_text())
    assert result["different"] == 0 and emulated_host.committed(result)
    assert result["covered"]["balloon"] > 0 and result["covered"]["network"] > 0
    for move in emulated_host.committed(result):
        for end in ("source", "destination"):
            assert emulated_host.pages_read(move, end) < PAGES / 5, move["stats"]["pause"]
        assert move["source_check"] == "CHECKED" and emulated_host.wrongly_unread(move) == 0
