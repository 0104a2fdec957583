"""What a drain of libvirt's domains tells of its deadline and its reason, then and afterwards."""

import json
import re

from domains import Fleet, xml
from harness import needs_root, wait_for
from test_commands import ask
from test_domain_arrivals import SOURCE

pytestmark = needs_root


def test_a_late_drain_says_so_and_its_pause_limit_can_be_raised(lab):
    fleet = Fleet(lab)
    fleet.connection(SOURCE).createXML(xml("web").replace(">32<", ">512<"))
    fleet.connection(SOURCE).defineXML(xml("spare"))
    fleet.wait_until_listed({"web": SOURCE})
    assert f"would stay defined there:\n  spare on {SOURCE}" in fleet.drain("r01", "--dry-run")
    lab.gangway("drain", "r01", "--reason", "x" * 501, status=2)

    # No pause fits this limit, so the drain outlasts a deadline that its plan meets.
    limits = ["--max-pause", "2ms", "--verify", "full", "--cap", "400 Mbps", "--deadline", "5 s"]
    lab.gangway("drain", "r01", *limits, "--reason", "CHG-7 <für>", "--detach")
    wait_for(lambda: ask(lab, "drains", "list")[0]["misses_deadline"])
    assert "WILL MISS its deadline" in lab.gangway("drains", "report", status=3).stdout
    assert "only be raised" in lab.gangway("drains", "set-max-pause", "1ms", status=1).stderr
    lab.gangway("drains", "set-max-pause", "1 min")
    assert "MISSED its deadline" in lab.gangway("drains", "watch").stdout

    lab.gangway("uncordon", "r01")
    text = lab.gangway("drains", "report", status=3).stdout
    assert "Reason: CHG-7 <für>" in text and "CHG-7" in json.dumps(lab.events("r01"))
    assert re.search(r"committed .* copy [\d.]+ m?s.*, commit [\d.]+ m?s", text)
    assert re.search(r"At \d{4}-.* it was safe .* r01. It no longer is.\nNOT safe", text)
