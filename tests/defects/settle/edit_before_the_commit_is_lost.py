"""Changes at a destination succeed before the commit, and are lost once that host is confirmed off.

The destination's daemon dies as the domain resumes, so the commit waits. The owner attaches a disk with
--config, and switches autostart off. That host then loses power. In the control it boots again without
being confirmed off.
"""


import libvirt

from faults_lab import Bug, CONTROL, SOURCE, attempt, boot, drain_held, run, runs_on, watch, within
from domains import Fleet, disk
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "db")
    (image := lab.layout.guests / "data.img").write_bytes(bytes(1 << 20))
    fleet.start(SOURCE, "db", autostart=True)
    fleet.wait_until_listed({"db": SOURCE})
    with drain_held(lab, "db", "resumed") as (drain, end):
        lab.command("strike", "kill", end)
    wait_for(lambda: runs_on(fleet, "db") == [end])
    fleet.domain(end, "db").attachDeviceFlags(disk(image), libvirt.VIR_DOMAIN_AFFECT_CONFIG)
    fleet.domain(end, "db").setAutostart(False)
    fleet.cut_power(end, confirm=not CONTROL)
    if not CONTROL:
        within(40, lambda: SOURCE not in move_files(lab))
    boot(fleet, end)
    wait_for(lambda: not move_files(lab))
    ((host, copy),) = fleet.copies("db").items()
    has_disk = image.name in fleet.domain(host, "db").XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    if has_disk and not copy.autostart:
        return f"db is on {host}, with both changes"
    is_told = within(8, lambda: any("was changed" in event["text"] for event in lab.events("db")))
    attempt(lab, "events")
    if is_told:
        return "an event says that the definition had been changed"
    raise Bug(
        f"db is on {host} as {copy}, {'with' if has_disk else 'without'} its new disk; no event tells of a change"
    )


run(case)
