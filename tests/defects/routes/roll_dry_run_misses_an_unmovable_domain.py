"""`roll --dry-run` exits with 0 and names nothing, although `drain r02 --dry-run` names a domain
there that cannot move. Here its disk's file was replaced while open.
Control: the domain has cache=unsafe instead, which its definition shows."""

import shutil

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site


def case():
    with site((1, 1)) as fleet:
        fleet.populate(web="r01-h01")
        fleet.start_obedient("r02-h01", "stuck", cache="none" if WITH_TRIGGER else "unsafe")
        if WITH_TRIGGER:
            image = fleet.lab.layout.guests / "stuck.img"
            shutil.copy(image, image.with_suffix(".new")).rename(image)
        status, text = fleet.run("drain", "r02", "--dry-run", *PAUSE)
        assert status == 3 and "stuck" in text, "a drain's dry run should refuse it"
        roll = ["roll", "r01", "r02", "--reboots=false", "--run", "true", *PAUSE]
        status, text = fleet.run(*roll, "--dry-run")
        if status == 3 and "stuck" in text:
            return False, "the roll's dry run names it too"
        real, _ = fleet.run(*roll)
        return (
            True,
            f"the roll's dry run exited with {status} and did not name it; the roll exited with {real}",
        )


judge(case)
