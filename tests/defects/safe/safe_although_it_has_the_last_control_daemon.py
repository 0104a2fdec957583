"""gangway-control is down on two control hosts, whose members of the store run on. The third also
runs guests, and is drained. It is called safe to switch off, although it has the only
coordinator and the only ledger service. `gangway status` shows nothing amiss.
"""

# Open: expected to fail until this defect is fixed.

import os
import subprocess
import time
import tomllib

from common import lab_up
from gangway_lab import tables
from harness import BIN, execute, scenario, vms
from steps import all_live, coordinator, judge, last_line


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(2, 2))) as lab:
        last, folder, home = (
            lab.hosts()[coordinator(lab)],
            lab.layout.certificates,
            lab.folder / "c1",
        )
        execute("gangway", "certs", "issue", folder, "--role", "host", "--rack", "c1", "c1-h01")
        config = tomllib.loads(lab.layout.host("r01-h01").config.read_text())
        config |= {
            "name": "c1-h01",
            "rack": "c1",
            "address": f"{last['address']}:7555",
            "data_dir": home / "data",
            "run_dir": home / "run",
            "log": {},
        }
        config["tls"] |= {"certificate": folder / "c1-h01.pem", "key": folder / "c1-h01.key"}
        home.mkdir()
        (home / "host.toml").write_text(tables.dumps(config))
        command = [
            "ip",
            "netns",
            "exec",
            last["netns"],
            BIN / "gangwayd",
            "--config",
            home / "host.toml",
        ]
        daemon = subprocess.Popen(
            command, stderr=open(home / "log", "w"), stdout=subprocess.DEVNULL
        )
        try:
            all_live(lab, 5)
            for name, host in lab.hosts().items():
                if name.startswith("control-") and name != last["name"]:
                    os.kill(host["pid"], 9)
            time.sleep(10)
            print(lab.gangway("status").stdout)
            status, line = last_line(lab, "drain", "c1")
            print("drain c1:", status, line)
            if status == 0:
                daemon.kill()
                lab.command("strike", "power-loss", last["name"])
                print("after switching it off:", last_line(lab, "--timeout", "15s", "vm", "list"))
            return (
                status == 0,
                f"the drain of the last control daemon's machine exits with {status}",
            )
        finally:
            daemon.kill()


judge(case)
