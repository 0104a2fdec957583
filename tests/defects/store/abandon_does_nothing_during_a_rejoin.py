"""One control host is lost for good while another is rejoining after a reboot. Then docs/store.md
is followed.

With the argument `control`, the other had finished rejoining.
"""

import contextlib
import subprocess
import sys
import time

from common import lab_up
from harness import BIN, scenario, vms
from storage_lab import CONTROL, etcdctl, held_as_a_learner, main, store_answers, tail, within


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        kept, rejoining, lost = CONTROL
        with contextlib.nullcontext() if "control" in sys.argv else held_as_a_learner(
            lab, rejoining
        ):
            lab.command("strike", "power-loss", lost)
            lab.command("strike", "power-loss", rejoining)
        lab.command("undo", "power-loss", rejoining)
        time.sleep(5)
        assert not store_answers(lab)
        tail(lab.layout.host(kept).store_log, 1, "not serving")

        supervisors = []
        try:
            for name in (kept, rejoining):
                lab.command("strike", "kill", name)
                command = [
                    "ip",
                    "netns",
                    "exec",
                    lab.hosts()[name]["netns"],
                    BIN / "gangwayd",
                    "store",
                ]
                command += ["--config", lab.layout.host(name).config, "--abandon", lost]
                with open(lab.folder / f"{name}.log", "w") as log:
                    supervisors.append(subprocess.Popen(command, stdout=log, stderr=log))
            if within(120, lambda: etcdctl(lab, kept, "del", "/nothing").returncode == 0):
                return False, "the store works again"
            assert all(each.poll() is None for each in supervisors)
            print(f"the log of {kept}, 120 s after `--abandon {lost}`:")
            tail(lab.folder / f"{kept}.log", 6)
            return (
                True,
                "the documented way out leaves the store down, and the supervisors say nothing",
            )
        finally:
            for each in supervisors:
                each.kill()
                each.wait()


main(case)
