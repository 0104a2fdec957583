"""The first drain of a roll needs several times as long as `--until` allows. The dry run prints that time,
names no obstacle and exits with 0. The same command without `--dry-run` stops before its first rack.
`RollApi::plan()` never looks at the window, although `drain --dry-run --deadline` does.
Control: the window is long enough."""

from common import attempt, lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, judge


def case():
    with lab_up(scenario(vms(count=2), hosts=(2, 2))) as lab:
        roll = [
            "roll",
            "r01",
            "--reboots=false",
            "--run",
            "true",
            "--cap",
            "10Mbps",
            "--max-pause",
            "60s",
        ]
        roll += ["--until", "1s" if WITH_TRIGGER else "1h"]
        planned, plan = attempt(lab, *roll, "--dry-run")
        status, said = attempt(lab, *roll)
        print(plan, said)
        assert status == 0 or "window" in said
        return (
            planned == 0 and status != 0,
            f"the dry run exited with {planned}, and the roll with {status}",
        )


judge(case)
