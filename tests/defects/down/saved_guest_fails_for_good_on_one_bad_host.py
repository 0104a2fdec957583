"""A committed guest's process dies. Its own host cannot start a process for 20 s. Its mirror is
sound, and has room.
"""

# Open: expected to fail until this defect is fixed.

import time
import tomllib

from common import ask, lab_up
from gangway_lab import processes, tables
from handover_lab import run, within
from harness import BIN, scenario, vms

GUEST = "web-0001"


def main():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        lab.drain("r01")
        host = lab.vms()[GUEST]["host"]
        program, file = lab.folder / "guest-program", lab.layout.host(host).config
        program.symlink_to(BIN / "gangway-guest")
        config = tomllib.loads(file.read_text())
        config["guests"]["emulated_program"] = str(program)
        file.write_text(tables.dumps(config))
        lab.command("strike", "kill", host)
        lab.command("undo", "kill")
        time.sleep(5)

        program.unlink()  # any passing reason would do, such as a failed fork or a full run_dir
        processes.kill([lab.log(GUEST)[-1]["pid"]])
        time.sleep(20)
        program.symlink_to(BIN / "gangway-guest")
        running = within(45, lambda: lab.vms()[GUEST]["state"] == "running", 0.5)
        vm = lab.vms()[GUEST]
        print(
            "events:",
            *(
                f"{each['kind']} {each['text'][:90]}"
                for each in ask(lab, "events")
                if each["subject"] == GUEST
            ),
            sep="\n  ",
        )
        print(
            "45 s after the fault ended:",
            {key: vm[key] for key in ("state", "host", "image_hosts")},
        )
        if not running:
            return (
                True,
                "a guest with two whole replicas stays failed, and only `vm reboot`, which erases them, starts it",
            )
        return False, "the guest was restored"


run(main)
