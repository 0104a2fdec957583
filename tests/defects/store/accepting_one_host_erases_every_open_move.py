"""The store was never lost. `store accept`, given for one host, erases every open move in the cluster.

That host is in a third rack, and has the mark of another cluster in its data_dir. A move between two
other hosts is then neither committed nor aborted, and its domain stays fenced at both ends.
With `control`, the host is accepted just before the drain.
"""


from restore_lab import Bug, IS_CONTROL, Site, run, start_probed, within
from common import new_folder
from domains import Fleet
from harness import Lab, wait_for
from virt import move_files
from test_domain_arrivals import SOURCE, drain_held

STRANGER = "r03-h01"


def mark_of_another_cluster():
    other = Lab(new_folder())
    try:
        Fleet(other, hosts=(1, 2))
        wait_for((file := other.layout.host(SOURCE).data_dir / "store-mark").exists)
        return file.read_bytes()
    finally:
        other.down()


def case(lab):
    mark = mark_of_another_cluster()
    fleet, site = Fleet(lab, hosts=(1, 2, 1)), Site(lab)
    start_probed(fleet, SOURCE, "db", autostart=True)
    lab.command("strike", "kill", STRANGER)
    (lab.layout.host(STRANGER).data_dir / "store-mark").write_bytes(mark)
    lab.command("undo", "kill")
    wait_for(lambda: site.disputing() == {STRANGER})

    accept = lambda: site.show("store", "accept", site.status()["store_id"], "--no-hosts-missing")
    if IS_CONTROL:
        accept()
    with drain_held(lab, "db", "resumed", "--to", "r02"):  # it is handed over
        if not IS_CONTROL:
            accept()  # a refusal would be fine
    states = lambda: {host: copy.state for host, copy in fleet.copies("db").items()}
    if within(40, lambda: list(states().values()) == ["running"] and not move_files(lab)):
        return f"the move has ended: {states()}"
    site.show("vm", "list")
    site.show("drains", "list")
    raise Bug(
        f"40 s after the acceptance of {STRANGER}, the move of db has no outcome. libvirt has "
        f"{states()}, and it is fenced on {sorted(move_files(lab))}"
    )


run(case)
