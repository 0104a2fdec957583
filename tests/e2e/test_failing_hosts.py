"""One destination cannot start QEMU. tests/libvirt/failover measures what that costs."""

from harness import needs_root
from virt import cluster, linux

pytestmark = needs_root


def test_moves_leave_a_destination_whose_qemu_hangs_without_waiting_for_it(lab):
    document = cluster(linux("tiny", "tiny", "32MiB") | {"count": 6})
    document["libvirt"]["ownership"] = True
    lab.up(document)
    script = lab.layout.host("r02-h02").libvirt / "etc/lab-incoming"
    script.write_text("while [ -e /etc/libvirt/lab-incoming ]; do sleep 0.1; done")
    try:
        lab.drain("r01")
    finally:
        script.unlink()
    assert {vm["host"] for vm in lab.vms().values()} == {"r02-h01"}
    assert "redirected to r02-h01" in lab.layout.host("r01-h01").log.read_text()
    assert lab.audit()["moves"]["aborted"] == 0
