"""operations.md: use `--report FILE` "to keep that for good", and repeat the command to check
again. The file is emptied before the request is sent. So a repetition that is refused, or finds
no coordinator, leaves 0 bytes.
"""

# Open: expected to fail until this defect is fixed.

from common import lab_up
from harness import scenario, vms
from steps import judge, last_line


def case():
    with lab_up(scenario(vms(count=2, memory="1MiB"), hosts=(1, 2))) as lab:
        report = lab.folder / "r01.json"
        lab.gangway("drain", "r01", "--max-pause", "60s", "--report", report)
        before = report.stat().st_size
        print("mistyped:", last_line(lab, "drain", "r1", "--max-pause", "60s", "--report", report))
        after = report.stat().st_size
        return (
            after < before,
            f"the report had {before} bytes, and has {after} after a command that was refused",
        )


judge(case)
