"""A host that was confirmed off in mid-move returns, and frees a domain that runs elsewhere.

`vm settle` has given the domain to its source, which loses power while its after_move hook runs. The
domain is started on another host, as `vm list` advises. The source returns with its move file. Since
it has an award, no host is asked: it restores the autostart and removes the file. Its next boot
starts a second copy. In the control the move was aborted, so there is no award.
"""


from faults_lab import (
    Bug,
    CONTROL,
    SOURCE,
    attempt,
    boot,
    drain_held,
    last_error,
    run,
    runs_on,
    say,
    spawn,
    watch,
    within,
)
from domains import Fleet, disk
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab)
    reached = lab.folder / "reached"
    hook = f"[ -e {reached} ] || {{ touch {reached}; sleep 20; }}"
    fleet.configure([SOURCE], "hooks", after_move=["sh", "-c", hook])
    watch(lab, "db")
    (image := lab.layout.guests / "db.img").write_bytes(bytes(1 << 20))
    # As on Ceph or a block device, no lock keeps a second QEMU off this disk.
    device = disk(image).replace("</disk>", "<shareable/></disk>")
    uuid = fleet.start(SOURCE, "db", devices=device, autostart=True).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})
    said = lambda: last_error(lab, uuid) or ""
    with drain_held(lab, "db", "paused" if CONTROL else "resumed") as (_, destination):
        fleet.cut_power(destination)
    if not CONTROL:
        wait_for(lambda: "may be out of date" in said())
        spawn(lab, "vm", "settle", "db", "--on", SOURCE, "--disk", f"vda={image}")
    wait_for(reached.exists)
    fleet.cut_power(SOURCE, confirm=False)
    wait_for(lambda: attempt(lab, "host", "confirm-off", SOURCE)[0] == 0)
    say(wait_for(lambda: "vm definition" in said() and said(), 30))
    (other,) = set(fleet.uris) - {SOURCE, destination}
    fleet.connection(other).defineXML(lab.gangway("vm", "definition", "db").stdout).create()
    wait_for(lambda: fleet.running().get("db") == other)

    boot(fleet, destination)
    assert SOURCE in move_files(lab)
    boot(fleet, SOURCE)
    wait_for(lambda: SOURCE not in move_files(lab) or "does not start it" in said())
    warning = said()
    fleet.cut_power(SOURCE, confirm=False)
    boot(fleet, SOURCE)
    if within(5, lambda: len(runs_on(fleet, "db")) == 2):
        attempt(lab, "events")
        raise Bug(f"db runs on {runs_on(fleet, 'db')}; `vm list` had said {warning!r}")
    return f"db runs only on {other}"


run(case)
