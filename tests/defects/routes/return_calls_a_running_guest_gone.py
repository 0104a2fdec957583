"""While a return is open, another domain named `web` starts on a third host. Both then get other names
in Gangway, and the return goes by name. It says that no host lists its guest, leaves it away, and exits
with 0. Control: the other domain has another name."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for
from virt import incoming_qemus_held, move_files


def case():
    with site((1, 1, 1)) as fleet:
        fleet.populate(web="r01-h01")
        fleet.must("drain", "r01", "--to", "r02", *PAUSE)
        with incoming_qemus_held(fleet.lab):  # the pause stands for a long queue of guests
            drain = fleet.ask("uncordon", "r01", "--return", "--detach", *PAUSE)["id"]
            fleet.must("drains", "pause", drain)
        wait_for(lambda: not move_files(fleet.lab) and not fleet.lab.vms()["web"]["destination"])
        fleet.start("r03-h01", "web" if WITH_TRIGGER else "www")
        wait_for(lambda: len(fleet.running()) == 2)
        fleet.must("drains", "resume", drain)
        status, _ = fleet.run("drains", "watch", drain)
        away = fleet.active("r02")
        return bool(away) and status == 0, f"the return exited with {status}; still in r02: {away}"


judge(case)
