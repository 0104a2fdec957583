"""A roll's command runs `shutdown -r +5` on r01, and the client is lost before it reports that. The roll
is repeated with `--ran r01`, as advised, and says that it waits for that shutdown. But only a reported
outcome notes which boots must end, so the rack is not held. `uncordon r01 --return` brings the guest
back, and the reboot kills it. Control: the client is lost after it has reported the command's end."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for

SCHEDULE = "mkdir -p /run/systemd/shutdown; touch /run/systemd/shutdown/scheduled"


def case():
    with site((1, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db="r01-h01")
        ordered, go = lab.folder / "ordered", lab.folder / "go"
        # That script gives the command the host's own /run.
        command = f"{lab.layout.host('r01-h01').enter} sh -c '{SCHEDULE}' && touch {ordered}"
        command += f"; until [ -e {go} ]; do sleep 0.1; done; rm {go}"
        roll = ["roll", "r01", "--reboots=false", "--run", command, *PAUSE]
        first = fleet.spawn(*roll)
        wait_for(ordered.exists)
        if WITH_TRIGGER:
            first.kill()
            first.wait()
        go.touch()
        wait_for(lambda: not go.exists())
        if not WITH_TRIGGER:
            wait_for(lambda: fleet.ask("rolls", "list")[0]["racks"][0]["step"] == "BOOTING")
            first.kill()
        second = fleet.spawn(*roll, *(["--ran", "r01"] if WITH_TRIGGER else []))
        wait_for(lambda: "shutdown" in second.said() or "not rebooted" in second.said())
        print(second.said())
        status, _ = fleet.run("uncordon", "r01", "--return", *PAUSE)
        if not (there := fleet.active("r01")):
            return False, "r01 is held until its reboot"
        lab.command("strike", "power-loss", "r01", "--no-confirm")
        return True, (
            f"before the reboot, `uncordon` exited with {status} and r01 got {there}; "
            f"libvirt now has {fleet.active()}"
        )


judge(case)
