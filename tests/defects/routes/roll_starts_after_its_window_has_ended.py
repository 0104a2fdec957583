"""`--until HH:MM:SS` becomes a length when the command starts, and that length begins anew when a
coordinator at last answers. So the roll drains a rack, and runs its command, after that time.
Control: the coordinator answers at once, and the roll's stored end is the time that was typed."""

import time

from fleet_lab import CONTROL_HOSTS, PAUSE, WITH_TRIGGER, judge, site, wait_for


def case():
    with site((1, 1)) as fleet:
        lab, ran = fleet.lab, fleet.lab.folder / "ran"
        fleet.populate(web="r01-h01")
        for host in CONTROL_HOSTS[:2] if WITH_TRIGGER else ():
            lab.command("strike", "pause", host)
        end = int(time.time()) + 12
        typed = time.strftime("%H:%M:%S", time.localtime(end))
        client = fleet.spawn(
            "roll", "r01", "--reboots=false", "--run", f"touch {ran}", "--until", typed, *PAUSE
        )
        if WITH_TRIGGER:
            wait_for(lambda: time.time() > end + 1)
            lab.command("undo", "pause")
        status = client.wait(120)
        print(f"$ gangway roll r01 --until {typed}\n{client.said()}[exit {status}]")
        stored = [int(roll["until_unix_ms"]) / 1e3 - end for roll in fleet.ask("rolls", "list")]
        if ran.exists() and ran.stat().st_mtime > end:
            late = ran.stat().st_mtime - end
            return (
                True,
                f"the command began {late:.0f} s after --until; the stored end is {stored[0]:.0f} s late",
            )
        return False, f"no command began after {typed}"


judge(case)
