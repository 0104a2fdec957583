"""control-1 stands in r01, and control-2 in r02. A roll's command for r01 reboots the rack's host,
and its control host last. The host's boot starts a shut-off domain that has autostart. From then on
control-1 counts as a member that stays, so r02 is called safe, and a second roll runs its command.
Control: that domain has no autostart."""

# Slow: store_quorum_test.cc has the same case in seconds.

from fleet_lab import BIN, PAUSE, WITH_TRIGGER, judge, site, wait_for, within
from domains import xml


def case():
    with site((1, 1, 1)) as fleet:
        lab, folder = fleet.lab, fleet.lab.folder
        fleet.place_control_hosts("r01", "r02", "r03")
        fleet.connection("r01-h01").defineXML(xml("idle")).setAutostart(WITH_TRIGGER)
        power = f"{BIN}/gangway-lab %s --dir {lab.layout.root} power-loss"
        off, on = power % "strike" + " --no-confirm", power % "undo"
        (folder / "patch").write_text(
            f"""set -e; cd {folder}; rack=$GANGWAY_RACK; control=control-${{rack#r0}}
            step() {{ touch $rack.$1; until [ -e $1.go ]; do sleep 0.1; done; }}
            flock lock {off} $rack-h01; flock lock {on} $rack-h01
            step hosts-done
            flock lock {off} $control
            step control-off
            flock lock {on} $control"""
        )
        roll = ["--run", f"sh {folder}/patch", "--reboots", "--cap", "10Gbps", *PAUSE]
        first = fleet.spawn("roll", "r01", *roll)
        wait_for((folder / "r01.hosts-done").exists)
        wait_for(lambda: fleet.log("r01-h01").count("ready, with") == 2)
        fleet.wait_until_live()
        if WITH_TRIGGER:
            wait_for(lambda: "idle" in fleet.running())

        second = fleet.spawn("roll", "r02", *roll, "--host-timeout", "10s")
        within(40, lambda: second.poll() is not None or (folder / "r02.hosts-done").exists())
        print("The first roll:", first.said(), "The second roll:", second.said(), sep="\n")
        if not (folder / "r02.hosts-done").exists():
            return False, "no command ran on r02 while that of r01 was running"
        (folder / "hosts-done.go").touch()
        wait_for(lambda: all((folder / f"{rack}.control-off").exists() for rack in ("r01", "r02")))
        status, _ = fleet.run("--timeout", "10s", "vm", "list")
        return (
            True,
            f"both commands ran at once, with two of three members; `vm list` then exited with {status}",
        )


judge(case)
