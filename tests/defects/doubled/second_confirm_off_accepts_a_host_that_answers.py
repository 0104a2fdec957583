"""A host loses power, and is confirmed off. It boots again, and libvirt starts `db`, but its daemon does not
start. Fencing fires again, and fails to cut the power. `confirm-off` "exits with 1 if the host still
answers", but it knocks only at a host that is not known to be off. So it exits with 0, the domain is
started elsewhere as the manual says, and it runs twice. Control: the first loss was not confirmed."""

from domains import xml
from fleet_lab import WITH_TRIGGER, judge, site, wait_for

HOST, OTHER = "r01-h01", "r02-h01"


def case():
    with site((2, 1)) as fleet:
        lab = fleet.lab
        uuid = fleet.start(HOST, "db", autostart=True).UUIDString()
        fleet.wait_until_listed({"db": HOST})
        fleet.cut_power(HOST, confirm=False)
        wait_for(lambda: not fleet.is_live(HOST))
        if WITH_TRIGGER:
            fleet.must("host", "confirm-off", HOST)
        fleet.edit(HOST, lambda config: config.update(mistyped=True))
        lab.command("undo", "power-loss", HOST)
        wait_for(lambda: fleet.active(HOST))
        if fleet.run("host", "confirm-off", HOST, "--stays-off")[0] != 0:
            return False, f"{HOST} is not taken for off"
        fleet.connection(OTHER).defineXML(xml("db", f"<uuid>{uuid}</uuid>")).create()
        assert fleet.active(HOST) and fleet.active(OTHER)
        return True, f"`confirm-off` exited with 0, and db runs on {HOST} and {OTHER}"


judge(case)
