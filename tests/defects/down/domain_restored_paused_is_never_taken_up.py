"""A suspended domain is saved and restored, as `libvirt-guests` does over a reboot. libvirt then
gives "migrating" as the reason for its pause. Gangway takes it for one in transit, and never
lists it. So no drain moves it, and nothing restarts it.
"""

# Open: expected to fail until this defect is fixed.

from small import A, drain, run, soon


def case(lab, fleet):
    domain = fleet.start(A, "web")
    domain.suspend(), domain.managedSave()
    fleet.start(A, "control").suspend()
    fleet.wait_until_listed({"control": A})
    domain.create()
    listed = soon(lambda: "web" in lab.vms(), 15)
    print(
        "libvirt:",
        fleet.copies("web"),
        "state and reason",
        domain.state(),
        "; vm list:",
        list(lab.vms()),
    )
    print("dry run:", drain(lab, "r01", "--dry-run"))
    return not listed, "the paused domain is " + ("listed" if listed else "not listed after 15 s")


run(case)
