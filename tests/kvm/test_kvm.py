"""Guests under the kernel's real KVM and vhost-net. Only counts are judged, and no time."""

import json
import shlex

import emulated_host
from harness import BIN

PAGES = (256 << 20) // 4096


def test_a_kvm_domain_has_the_short_pause_and_arrives_unchanged(tmp_path):
    succeeded, result = emulated_host.run(tmp_path, "6.12", "moves", "1", "1")
    assert succeeded, (tmp_path / "output").read_text()

    (move,) = emulated_host.committed(result)
    for end in ("source", "destination"):
        assert emulated_host.pages_read(move, end) < PAGES / 5, move["stats"]["pause"]
    assert move["source_check"] == "CHECKED" and emulated_host.wrongly_unread(move) == 0
    assert result["different"] == 0
    assert result["echoes_intact"] and result["echoed_bytes"] > 0
    assert result["balloon_moves_in_last_drain"] > 0


def test_what_tracking_costs_with_kvm_swap_and_ksm(tmp_path):
    """These tests of tests/integration/guest are skipped on a machine that lacks any of the three."""
    program = shlex.quote(str(BIN.parent / "tests/guest_integration_test"))
    script = f"""mkswap -q /dev/vdb && swapon /dev/vdb && echo 1 >/sys/kernel/mm/ksm/run &&
        {program} --gtest_filter='*Kvm*:*InSwap:*Merged' --gtest_output=json:"$0"/tests.json"""
    succeeded = emulated_host.execute(tmp_path, "6.12", ["sh", "-c", script, tmp_path])
    assert succeeded, (tmp_path / "output").read_text()
    suites = json.loads((tmp_path / "tests.json").read_text())["testsuites"]
    assert {test["result"] for suite in suites for test in suite["testsuite"]} == {"COMPLETED"}
