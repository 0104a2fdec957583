"""Each rack's reboot takes 30 s. Near the end of r01's, the roll's client is lost, and the command is
repeated. `Roller::take_over()` begins the step BOOTING anew without counting its time, so the roll
reports that r01 took a few seconds. It starts r02 with about 15 s left, and that rack is down when the
window ends. Control: the client is not lost."""

# Slow: a reboot takes 30 s.

import time

from fleet_lab import WITH_TRIGGER, judge, site, wait_for

REBOOT_SECONDS = 30


def case():
    with site((1, 1, 1)) as fleet:
        lab = fleet.lab
        end = time.time() + 2 * REBOOT_SECONDS - 2
        roll = ["roll", "r01", "r02", "--reboots", "--run", f"touch {lab.folder}/$GANGWAY_RACK"]
        roll += ["--until", time.strftime("%T", time.localtime(end))]
        client = fleet.spawn(*roll)
        wait_for(lambda: "has not rebooted" in client.said())
        lab.command("strike", "power-loss", "r01-h01", "--no-confirm")
        time.sleep(REBOOT_SECONDS)
        if WITH_TRIGGER:
            client.kill()
            client = fleet.spawn(*roll)
            wait_for(lambda: "waiting for its hosts" in client.said())
        lab.command("undo", "power-loss", "r01-h01")
        wait_for(lambda: client.poll() is not None or (lab.folder / "r02").exists())
        left = end - time.time()
        print(client.said())
        first = fleet.ask("rolls", "list")[0]["racks"][0]
        assert first["step"] == "DONE"
        has_started = (lab.folder / "r02").exists()
        return has_started or first["work_seconds"] < REBOOT_SECONDS, (
            f"r01 is said to have taken {first['work_seconds']:.0f} s; with {left:.0f} s left, "
            f"r02 was {'' if has_started else 'not '}started"
        )


judge(case)
