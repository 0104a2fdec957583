"""`gangway roll --run CMD --no-reboot r01-h01 r01 r02 r03` puts its options first, as the usage line
does. The parser gives `--no-reboot` every name but the last. So only r03 is maintained, and the roll
ends as done, with status 0. Only `--to` is guarded against this, and the coordinator accepts places
after `--no-reboot` that are not in the roll. Control: the racks come first."""

from common import attempt, lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, judge

RACKS = ["r01", "r02", "r03"]


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB", rack="r04"), hosts=(1, 1, 1, 2))) as lab:
        (log := lab.folder / "patched").touch()
        options = [
            "--reboots=false",
            "--run",
            f"echo $GANGWAY_RACK >> {log}",
            "--no-reboot",
            "r01-h01",
        ]
        status, said = attempt(lab, "roll", *(options + RACKS if WITH_TRIGGER else RACKS + options))
        print(said)
        patched = log.read_text().split()
        is_right = (status, patched) in [(0, RACKS), (2, [])]
        return not is_right, f"the roll exited with {status}, and its command ran for {patched}"


judge(case)
