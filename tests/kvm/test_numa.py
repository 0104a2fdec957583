"""A guest's memory lands on its own NUMA nodes, on an emulated host that has two."""

import json

import emulated_host
import pytest
from harness import BIN


@pytest.mark.long
@pytest.mark.cores(2)
def test_memory_lands_where_the_guests_process_would_have_put_it(tmp_path):
    words = [BIN.parent / "tests/guest_integration_test", "--gtest_filter=TwoNodes.*"]
    words.append(f"--gtest_output=json:{tmp_path}/tests.json")
    succeeded = emulated_host.execute(tmp_path, "6.12", words, nodes=2)
    assert succeeded, (tmp_path / "output").read_text()
    (suite,) = json.loads((tmp_path / "tests.json").read_text())["testsuites"]
    assert {test["result"] for test in suite["testsuite"]} == {"COMPLETED"}
