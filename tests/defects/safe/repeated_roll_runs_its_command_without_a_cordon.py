"""Alice interrupts her roll in r01's drain, which ends by itself, and gives her cordon up. Bob has drained
r01 too. Later she repeats the roll. It finds its old drain, which is "safe" under Bob's cordon, and so
takes no cordon of its own. Her command fails, which "leaves that rack cordoned", and she goes on by hand.
Bob's `uncordon` opens the rack with no word, a guest enters, and her reboot kills it.
With `host`, Bob has drained only the host: then nothing holds it even while her command runs.
Control: Alice has not uncordoned r01."""

import signal
import subprocess
import sys

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for
from harness import BIN
from https import issue
from small import held_at, with_breakpoints

BOBS = "r01-h01" if "host" in sys.argv else "r01"


def case():
    with site((1, 1)) as fleet:
        lab = fleet.lab
        with_breakpoints(lab, "db")
        fleet.populate(db="r01-h01")
        issue(lab, "admin", "bob")
        config = lab.layout.client_config.read_text().replace("/lab.", "/bob.")
        (bobs := lab.folder / "bob.toml").write_text(config)
        bob = lambda *words: subprocess.call([BIN / "gangway", "--config", bobs, *words])
        with held_at(lab, "db", "paused") as arrive:
            client = fleet.spawn(
                "roll", "r01", "--reboots=false", "--reboots=false", "--run", "true", *PAUSE
            )
            arrive()
            wait_for(lambda: fleet.ask("rolls", "list")[0]["racks"][0]["drain"])
            client.send_signal(signal.SIGINT)
            client.wait(10)
        fleet.must("drains", "watch")
        if WITH_TRIGGER:
            fleet.must("uncordon", "r01")
        assert bob("drain", BOBS, *PAUSE) == 0

        running, go = lab.folder / "running", lab.folder / "go"
        command = f"touch {running}; until [ -e {go} ]; do sleep 0.1; done; false"
        client = fleet.spawn(
            "roll", "r01", "--reboots=false", "--reboots=false", "--run", command, *PAUSE
        )
        wait_for(running.exists)
        if BOBS == "r01":
            go.touch()
            assert client.wait(60) == 1
        print(client.said(), flush=True)
        status = bob("uncordon", BOBS)
        bob("vm", "move", "db", "--to", "r01-h01", *PAUSE)
        if not (there := fleet.active("r01")):
            return False, "r01 stays cordoned for Alice's roll"
        fleet.cut_power("r01-h01", confirm=False)
        return True, (
            f"Bob's uncordon exited with {status}, and r01 got {there}; "
            f"libvirt now has {fleet.active()}"
        )


judge(case)
