"""Two hosts are cut off, and `virsh migrate` takes a domain from one to the other. The first comes back with its system
disk as it was before that, while the second is still silent. It must not boot a second copy.
With `control` it comes back with its disk as it was at the end.
"""

# Open: the note of that migration is on the disk that went back, so the old note vouches for the domain.
# Breaks: H4

from disk_jobs import publish_label
from harness import wait_for
from old_disk import go_back, save_disk
from ops import WITH_TRIGGER
from small import A, B, MIGRATE, run, soon
from test_restart_gate import hosts_running, note_on, without_probe


def case(lab, fleet):
    without_probe(lab)
    domain = fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    wait_for((lab.layout.host(A).data_dir / "store-mark").exists)
    publish_label(lab, "db", "before")
    save_disk(lab, A)
    lab.command("strike", "partition", A)
    lab.command("strike", "partition", B)
    domain.migrateToURI3(fleet.uris[B], {}, MIGRATE)
    fleet.cut_power(A)
    if WITH_TRIGGER:
        go_back(lab, A)
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(A)
    lab.command("undo", "partition", A)
    soon(lambda: A in hosts_running(fleet, "db"), 40)
    hosts = hosts_running(fleet, "db")
    return hosts != [B], f"it runs on {hosts}; {note_on(lab, 'db')}"


run(case, hosts=(1, 1))
