"""A guest is throttled only while that helps its move."""

import pytest
from gangway_lab.layout import read_lines
from harness import needs_root, scenario, vms, wait_for


@needs_root
@pytest.mark.long
def test_a_throttle_is_lifted_while_no_page_can_cross(lab):
    writes = {"dirty": "100MB/s", "hot": 0.5, "compress": 1.0, "writes": {"fresh": 1.0}}
    lab.up(scenario(vms(count=1, memory="48MiB", **writes), hosts=(1, 2), cap="80Mbps"))

    def held():
        lines = read_lines(lab.layout.guest_side_log("web-0001"))
        return [0, *(line["share"] for line in lines if line["event"] == "held")][-1]

    lab.start_drain("r01", max_pause="300ms")
    wait_for(lambda: held() > 0)
    lab.command("strike", "pause", "store-quorum")
    wait_for(lambda: held() == 0)
    lab.command("undo", "pause")
