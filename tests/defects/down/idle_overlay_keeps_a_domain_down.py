"""A domain's host loses power during a pull backup, whose scratch file has the disk as its backing file.
The domain must be restarted on another host.
With `committed`, the file is an overlay that has been committed, and not deleted.
With `reused`, a snapshot has used that overlay again while the daemon was stalled: it must NOT be restarted."""

# Breaks: C4

import sys

import libvirt
from disk_jobs import disk_xml, overlay_on, pivot, publish_label, sh, works, writer_image
from harness import wait_for
from small import A, run, soon


def case(lab, fleet):
    base = writer_image(lab.layout.guests / "db.qcow2", "qcow2")
    if not sys.argv[1:]:  # whichever block the guest writes next, the scratch file then gets data
        sh("qemu-io", "-c", "write -P 1 4k 128M", base)
    other = lab.layout.guests / "db.other"
    domain = fleet.start(A, "db", devices=disk_xml(base, "qcow2"))
    fleet.wait_until_listed({"db": A})
    publish = lambda group: publish_label(lab, "db", group)

    if sys.argv[1:]:
        overlay_on(domain, other)
        publish("first")
        domain.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
        wait_for(lambda: "ready='yes'" in domain.XMLDesc())
        domain.suspend()  # as an idle guest, it writes no more to its disk
        pivot(domain)
    else:
        domain.backupBegin(
            f"""<domainbackup mode='pull'><server transport='unix' socket='{lab.layout.guests}/nbd'/>
            <disks><disk name='vda' type='file'><scratch file='{other}'/></disk></disks></domainbackup>""",
            None,
        )
        assert works(domain)
    publish("second")
    if "reused" in sys.argv:
        lab.command("strike", "pause", A)
        overlay_on(domain, other, libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_REUSE_EXT)
        domain.resume()
        assert works(domain)
    assert str(base) in sh("qemu-img", "info", "-U", other)
    fleet.cut_power(A)
    trouble = lambda: lab.vms()["db"]["last_error"]
    runs = lambda: fleet.running().get("db", A) != A
    soon(lambda: runs() or "has an overlay" in trouble(), 60)
    if "reused" in sys.argv:
        return "has an overlay" not in trouble(), trouble()
    return not runs(), f"it runs: {runs()}; {trouble()}"


run(case)
