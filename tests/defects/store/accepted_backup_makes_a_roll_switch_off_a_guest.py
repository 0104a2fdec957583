"""The store is restored and accepted in the middle of a roll, which then switches a running guest off.

The backup is from the roll's drain of r01. The store is lost while the command for r02 runs. The
acceptance sets the old drain going, and that takes the guest into r02. The roll then hangs for good.
With `control`, the backup is from the time of the command for r02.
"""

# Slow: it takes about a minute, and restored_store_test.cc has the same case.

import subprocess

from restore_lab import Bug, IS_CONTROL, Site, await_marks_of, run, start_probed, within
from domains import Fleet
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import BIN, wait_for
from virt import move_files, qemu_processes


def case(lab):
    fleet, site, folder = Fleet(lab, hosts=(2, 2)), Site(lab), lab.folder
    start_probed(fleet, "r01-h01", "db")
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set("db", "stopping", None)
    # For r02, the command first does some slow work, and then cuts the power.
    (work := folder / "work").touch()
    power = f"{BIN}/gangway-lab strike --dir {lab.layout.root} power-loss r02 --no-confirm --for 1s"
    command = (
        f"[ $GANGWAY_RACK = r02 ] || exit 0; touch {folder}/began; "
        f"while [ -e {work} ]; do sleep 0.1; done; {power}; touch {folder}/ended"
    )
    words = ["roll", "r01", "r02", "--reboots=false", "--run", command, "--max-pause", "60s"]
    roll = subprocess.Popen([BIN / "gangway", "--config", lab.layout.client_config, *words])
    lab._drains.append(roll)
    wait_for(lambda: breakpoints.caught_on("db", "stopping"))
    backup = site.backup()
    breakpoints.release("db", "stopping", None)
    wait_for((folder / "began").exists)
    if IS_CONTROL:
        backup = site.backup("later.db")
    ((guest, home),) = qemu_processes(lab, "db").items()
    await_marks_of(lab, fleet.uris)

    site.restore(backup)
    wait_for(lambda: site.disputing() == set(fleet.uris))
    site.show("store", "accept", site.status()["store_id"])  # a refusal would be fine
    within(20, lambda: not processes.is_alive(guest) and not move_files(lab))
    place = list(qemu_processes(lab, "db").values())
    work.unlink()
    within(20, (folder / "ended").exists)
    if qemu_processes(lab, "db"):
        return f"db runs on, on {place}"
    has_ended = within(15, lambda: roll.poll() is not None)
    site.show("rolls", "report")
    raise Bug(
        f"db was moved from {home} to {place} while the roll's command for r02 ran, and was "
        f"switched off. The roll {'has ended' if has_ended else 'hangs'}"
    )


run(case)
