"""One host fails while domains move. tests/libvirt/failover measures what that costs."""

from domains import Fleet
from harness import needs_root, wait_for
from test_commands import ask
from virt import cluster, linux

pytestmark = needs_root
HANG = "while [ -e /etc/libvirt/lab-incoming ]; do sleep 0.1; done"


def test_moves_leave_a_destination_whose_qemu_hangs_without_waiting_for_it(lab):
    document = cluster(linux("tiny", "tiny", "32MiB") | {"count": 6})
    document["libvirt"]["ownership"] = True
    lab.up(document)
    script = lab.layout.host("r02-h02").libvirt / "etc/lab-incoming"
    script.write_text(HANG)
    try:
        lab.drain("r01")
    finally:
        script.unlink()
    assert {vm["host"] for vm in lab.vms().values()} == {"r02-h01"}
    assert "redirected to r02-h01" in lab.layout.host("r01-h01").log.read_text()
    assert lab.audit()["moves"]["aborted"] == 0


def test_chosen_guests_have_moved_although_a_source_is_lost_afterwards(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    homes = {"early": "r01-h01", "late": "r01-h02"}
    for name, host in homes.items():
        fleet.start(host, name)
    fleet.wait_until_listed(homes)
    script = lab.layout.host("r02-h01").libvirt / "etc/lab-incoming"
    script.write_text(f"case $1 in *late*) {HANG};; esac")
    try:
        lab.gangway("vm", "move", *homes, "--to", "r02-h01", "--max-pause", "60s", "--detach")
        wait_for(lambda: "it has left this host" in fleet.log("r01-h01"))
        lab.command("strike", "power-loss", "r01-h01", "--no-confirm")
        wait_for(lambda: not all(host["live"] for host in ask(lab, "host", "list")))
        lab.gangway("host", "confirm-off", "r01-h01")
    finally:
        script.unlink()
    assert ask(lab, "drains", "watch", ask(lab, "drains", "list")[-1]["id"])["result"] == "DRAINED"
