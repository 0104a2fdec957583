"""A domain's source is lost in the pause, and a third host has an older definition of the domain."""

from ownership_lab import SOURCE, attempt, drain_held, last_error, watch

from domains import TPM, Fleet, disk, xml
from harness import wait_for
from small import image
from virt import move_files

THIRD = "r03-h01"
UUID = "6d1c3a52-0b7e-4f0a-9c55-2e8f7b1d4a90"


def lose_source(lab, devices="", leave=lambda domain: domain.destroy()):
    """`db` first runs on THIRD, until leave(domain). Returns that domain, and its disk."""
    fleet = Fleet(lab, hosts=(1, 1, 1), tpms=TPM in devices)
    file = image(lab.layout.guests / "db.img")
    text = xml("db", f"<uuid>{UUID}</uuid>", disk(file) + devices)
    older = fleet.connection(THIRD).defineXML(text)
    older.create()
    leave(older)
    watch(lab, "db")
    fleet.connection(SOURCE).defineXML(text).create()
    wait_for(lambda: lab.vms().get("db", {}).get("host") == SOURCE)
    with drain_held(lab, "db", "paused", "--to", "r02") as (drain, _):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE} and last_error(lab, UUID))
    return older, file


def settle(lab, file, *options):
    return attempt(lab, "vm", "settle", "db", "--on", THIRD, "--disk", f"vda={file}", *options)
