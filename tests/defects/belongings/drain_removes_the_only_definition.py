"""With `replace-definitions`, a drain takes a domain home and removes its only definition there.

A plain `virsh migrate --live` leaves the definition and the autostart at home, and runs the domain
as a transient one. No fault is needed. The control takes it home with `virsh migrate`.
"""

from ownership_lab import Bug, CONTROL, LIVE, SOURCE, attempt, run, within
from domains import Fleet, TPM
from harness import wait_for
from virt import Copy, move_files

HOME = "r02-h02"


def case(lab):
    fleet = Fleet(lab, allow=["replace-definitions"], tpms=True)
    lab.gangway("cordon", "r02-h01")
    fleet.start(HOME, "web", autostart=True, devices=TPM).migrateToURI3(
        fleet.uris[SOURCE], {}, LIVE
    )
    fleet.wait_until_listed({"web": SOURCE})
    assert fleet.copy(HOME, "web") == Copy("shut off", True, True)
    if CONTROL:
        fleet.domain(SOURCE, "web").migrateToURI3(fleet.uris[HOME], {}, LIVE)
        fleet.wait_until_listed({"web": HOME})
    status, _ = attempt(lab, "drain", "r01", "--max-pause", "60s")
    wait_for(lambda: not move_files(lab))
    attempt(lab, "events")

    (host,) = [host for host, copy in fleet.copies("web").items() if copy.state == "running"]
    fleet.cut_power(host, confirm=False)
    lab.command("undo")
    fleet.wait_for_libvirtd(host)
    fleet.wait_until_live()
    copies = within(10, lambda: fleet.copies("web"))
    if not copies or not any(copy.persistent and copy.autostart for copy in copies.values()):
        raise Bug(f"the drain exited with {status}; after a reboot of {host}, no host has web")
    return f"web is still defined, with its autostart, on {list(copies)}"


run(case)
