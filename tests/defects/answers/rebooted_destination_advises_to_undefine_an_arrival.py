"""A destination loses power as a domain with autostart begins to arrive. After its boot it takes Gangway's own
placeholder for a second copy, and an event tells the administrator to `virsh undefine` the domain there. The drain then
moves the domain to that host, so whoever follows the advice deletes its only definition.

Control: no autostart.
"""

from recorded_case import IS_CONTROL, main, need

SOURCE, DESTINATION = "r01-h01", "r02-h01"


def case(rig):
    rig.define("db", SOURCE, autostart=not IS_CONTROL)
    need(rig.soon(20, rig.vms), "db is listed")
    (gate := rig.folder / "gate").touch()
    script = f"echo | dd of={gate} conv=nocreat; while [ -e {gate} ]; do sleep 0.1; done"
    (rig.layout.host(DESTINATION).libvirt / "etc/lab-incoming").write_text(script)
    id = rig.cli("drain", "drain", SOURCE, "--max-pause", "20s", "--detach")["reply"]["id"]
    need(rig.soon(60, gate.read_text), "its new QEMU starts")
    rig.sync(DESTINATION)
    print("before the loss of power:", rig.on_disk(DESTINATION))
    mend = rig.strike("power-loss", DESTINATION)
    gate.unlink()
    (rig.layout.host(DESTINATION).libvirt / "etc/lab-incoming").unlink(missing_ok=True)
    mend()
    need(rig.cli("watch", "drains", "watch", id)["status"] == 0, "the drain ends")
    events = rig.ask("events", "GET /v1/events")["reply"]["events"]
    advice = [
        f"{each['actor']}: {each['text']}" for each in events if "virsh undefine" in each["text"]
    ]
    homes = [host for host in rig.uris if "db" in rig.on_disk(host)["defined"]]
    return not advice, f"db is defined on {homes}, and the events advise {advice}"


main(case, (1, 1))
