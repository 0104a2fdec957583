"""No fault. A host is drained at 2 Mbps into a named rack, and its replica of another guest's image
must leave its rack. It goes to r03, which has a control host, and for which that cap is too low. If
r03 got that cap, the whole cluster would begin one move a second. A drain of two other racks must
not be held up, and the first drain must end.
With `control`, r03 is cordoned, so the replica goes to the named rack.
"""

import subprocess
import sys
import tomllib

from common import attempt, lab_up
from gangway_lab import tables
from harness import BIN, execute, scenario, vms, wait_for
from steps import STILL, all_live, coordinator, judge


def start_beside(lab, control, name):
    """A host of r03 on that control host's machine."""
    home, folder = lab.folder / name, lab.layout.certificates
    execute("gangway", "certs", "issue", folder, "--role", "host", "--rack", "r03", name)
    config = tomllib.loads(lab.layout.host("r01-h01").config.read_text())
    config |= {"name": name, "rack": "r03", "address": f"{control['address']}:755{name[-1]}"}
    config |= {"data_dir": home / "data", "run_dir": home / "run", "log": {}}
    config["tls"] |= {"certificate": folder / f"{name}.pem", "key": folder / f"{name}.key"}
    home.mkdir()
    (home / "host.toml").write_text(tables.dumps(config))
    command = ["ip", "netns", "exec", control["netns"], BIN / "gangwayd", "--config"]
    return subprocess.Popen([*command, home / "host.toml"], stderr=open(home / "log", "w"))


def case():
    document = scenario(
        vms("web", count=2, memory="2MiB", **STILL),
        vms("small", count=120, rack="r04", memory="16KiB", **STILL),
        hosts=(2, 2, 2, 2),
        cap="400Mbps",
        host_memory="3MiB",
    )
    document["racks"][2]["name"] = "r05"
    with lab_up(document) as lab:
        lab.gangway("drain", "r01", "--to", "r02", "--max-pause", "60s")
        lab.gangway("uncordon", "r01")
        lab.gangway("cordon", "r04")
        control = lab.hosts()[coordinator(lab)]
        daemons = [start_beside(lab, control, name) for name in ("r03-h01", "r03-h02")]
        try:
            all_live(lab, 10)
            if "control" in sys.argv:
                lab.gangway("cordon", "r03")
                lab.gangway("cordon", "r05")
            slow = lab.start_drain("r02-h01", "--to", "r01", "--cap", "2Mbps")
            wait_for(lambda: "off_rack" in lab.gangway("events").stdout)
            assert "control" in sys.argv or "goes to r03" in lab.gangway("events").stdout
            lab.gangway("uncordon", "r05")
            status, text = attempt(
                lab, "drain", "r04", "--to", "r05", "--max-pause", "60s", timeout=100
            )
            if status != 0:
                return True, f"the other drain ended with {status}: {text[-200:]}"
            return slow.wait(200) != 0, f"the first drain ended with {slow.poll()}"
        finally:
            for daemon in daemons:
                daemon.kill()


if __name__ == "__main__":
    judge(case)
