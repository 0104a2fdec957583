"""Hosts that are slow but have not failed. They excuse no abort and no resend."""

import pytest
from harness import needs_root, scenario, vms

pytestmark = needs_root

FAULTS = {
    "link": {"do": "slow-link", "rate": "8Mbps"},
    "disk": {"do": "slow-disk", "rate": "1MB/s"},
    "cores": {"do": "slow-cpu", "cores": 0.05},
}


@pytest.mark.parametrize("cause", FAULTS)
def test_a_slow_destination(lab, cause):
    fault = FAULTS[cause] | {"at": "start", "target": "r02-h02"}
    report = lab.run(scenario(vms(count=12), hosts=(3, 4), cap="24Mbps", faults=[fault]))
    assert report["faults"][0]["struck_at_seconds"] is not None
    assert (report["result"], report["pages"]["resent"]) == ("drained", 0)
