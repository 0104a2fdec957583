"""A drain leaves a shut-off domain on r01-h01, and ends as safe. gangwayd is stopped there for the
maintenance, and somebody starts that domain. libvirt.md: "A host that cannot be asked is not
safe, unless it is known to be off ... Each later `drains watch` or `report` asks again". The
power probe says that the host is on, but both commands say "Safe to switch off", with status 0.
"""

# Open: expected to fail until this defect is fixed.

import os
import shutil
import tempfile
import time
from pathlib import Path

from domains import Fleet, xml
from harness import Lab
from steps import judge, last_line


def case():
    lab = Lab(
        Path(
            tempfile.mkdtemp(
                prefix="gangway-defect-", dir=os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
            )
        )
    )
    try:
        fleet = Fleet(lab, hosts=(1, 2))
        domain = fleet.connection("r01-h01").defineXML(xml("tenant"))
        print("drain:", last_line(lab, "drain", "r01"))
        lab.command("strike", "kill", "r01-h01")
        domain.create()
        time.sleep(10)
        answers = {verb: last_line(lab, "drains", verb) for verb in ("watch", "report")}
        print("libvirt on r01-h01:", fleet.copy("r01-h01", "tenant"))
        print(*(f"drains {verb}: {answer}" for verb, answer in answers.items()), sep="\n")
        assert domain.isActive()
        lab.command("undo", "kill")
        time.sleep(10)
        print("control, once the daemon answers:", last_line(lab, "drains", "watch"))
        safe = [verb for verb, (status, _) in answers.items() if status == 0]
        return (
            bool(safe),
            f"while r01-h01 ran a domain, these said that it was safe to switch off: {safe}",
        )
    finally:
        lab.down()
        shutil.rmtree(lab.folder, ignore_errors=True)


judge(case)
