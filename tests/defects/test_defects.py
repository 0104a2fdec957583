"""Runs each script of this folder as a test. See README.md."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from harness import needs_root

HERE = Path(__file__).parent
SECONDS = 900
SECONDS_OF_A_KNOWN_ISSUE = 300  # one that hangs must not use up CI's time


def as_case(script):
    text = script.read_text()
    marks = [pytest.mark.long, needs_root]
    if re.search("^# Open:", text, re.MULTILINE):
        marks += [pytest.mark.known_issue, pytest.mark.xfail(reason="a known issue", strict=False)]
    # GANGWAY_STOCK_HOSTS adds whole Debian machines with NFS, on which libvirt changes the owners
    # of disks as it does at a site. It is off because each script takes 4 to 9 minutes. Set it
    # after a change to how a domain arrives. See journal/bugs/spare-copy-takes-the-guests-disks.md.
    if "from machines import" in text and not os.environ.get("GANGWAY_STOCK_HOSTS"):
        marks.append(pytest.mark.skip(reason="set GANGWAY_STOCK_HOSTS=1 to boot whole machines"))
    if re.search("^# Slow:", text, re.MULTILINE):
        marks.append(pytest.mark.slow)
    if cores := re.search(r"^# Cores: (\d+)", text, re.MULTILINE):
        marks.append(pytest.mark.cores(int(cores[1])))
    if "full_rack" in script.name:
        marks.append(pytest.mark.large)
    return pytest.param(script, marks=marks, id=f"{script.parent.name}/{script.stem}")


SCRIPTS = [script for script in sorted(HERE.glob("*/*.py")) if script.parent.name != "lib"]


@pytest.mark.parametrize("script", map(as_case, SCRIPTS))
def test_defect_is_gone(script, tmp_path, request):
    is_open = request.node.get_closest_marker("known_issue")
    log = tmp_path / "log"
    # A pipe would stay open for as long as any process of the script's lab lives.
    with log.open("w") as out:
        child = subprocess.Popen(
            # A shell's background job ignores SIGINT.
            ["env", "--default-signal=INT", HERE / "run", script],
            cwd=HERE.parents[1],
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=out,
        )
    try:
        child.wait(SECONDS_OF_A_KNOWN_ISSUE if is_open else SECONDS)
    except subprocess.TimeoutExpired:
        child.send_signal(signal.SIGINT)  # so that it takes its lab down
        try:
            child.wait(120)
        finally:
            child.kill()
    assert child.returncode == 0, log.read_text(errors="replace")[-6000:]
