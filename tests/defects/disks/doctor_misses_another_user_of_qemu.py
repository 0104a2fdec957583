"""QEMU has another user id in r02. The doctor and the dry run say that r01 can be drained. The drain
stops the guest three times, and leaves it. `virsh migrate` moves it.

In the control all hosts have the same user.
"""

# Open: expected to fail until this defect is fixed.


from field_lab import CONTROL, SOURCE, fleet_with, run
from common import attempt


def case(lab):
    from domains import disk

    fleet = fleet_with(lab, "libvirt-qemu", ownership=True)  # as libvirt is by default
    for host in () if CONTROL else ("r02-h01", "r02-h02"):
        settings = lab.layout.host(host).libvirt / "etc/qemu.conf"
        text = settings.read_text().replace('user = "libvirt-qemu"', 'user = "nobody"')
        settings.write_text(text.replace('group = "libvirt-qemu"', 'group = "nogroup"'))
        lab.command("strike", "kill-libvirtd", host)
        lab.command("undo", "kill-libvirtd", host)
        fleet.wait_for_libvirtd(host)
        fleet.connection(host).getCapabilities()
        fleet.restart([host])
    shared = lab.layout.guests / "nfs"
    shared.mkdir(parents=True, exist_ok=True)
    shared.chmod(0o777)
    (shared / "web").write_bytes(bytes(1 << 20))
    (shared / "web").chmod(0o644)
    fleet.start(SOURCE, "web", devices=disk(shared / "web"))
    fleet.wait_until_listed({"web": SOURCE})

    verdict, examined = attempt(lab, "doctor")
    foretold, _ = attempt(lab, "drain", "r01", "--dry-run", "--max-pause", "60s")
    status, said = attempt(lab, "drain", "r01", "--max-pause", "60s")
    print(examined, said[-700:], sep="\n")
    assert {verdict, foretold, status} <= {0, 3}
    is_right = status == 0 or (verdict, foretold) == (3, 3)
    return (
        is_right,
        f"the doctor exited with {verdict}, the dry run with {foretold}, the drain with {status}",
    )


run(case)
