"""The coordinator is in a rack with a low cap, and Nova's list of aggregates takes seconds of it.

Control: that list is empty.
"""

# Slow: it starts a cloud of its own.

import json
import re
import subprocess
import tomllib

import restore_lab
from nova_case import CONTROLLER, NoCase, gangway, launch, linux, main, need, say
from gangway_lab import tables
from harness import BIN, execute
from nova_lab.api import NOVA, Api
from uplinks import fullest_second_into


def start_host_beside(site, control):
    name, home, folder = "c1-h01", site.lab.root / "c1", site.lab.certificates
    execute("gangway", "certs", "issue", folder, "--role", "host", "--rack", "c1", name)
    config = tomllib.loads(site.lab.host("r01-h01").config.read_text())
    config = {key: config[key] for key in config.keys() - {"nova", "guests", "libvirt", "log"}}
    config |= {"name": name, "rack": "c1", "address": f"{control['address']}:7551"}
    config |= {"data_dir": home / "data", "run_dir": home / "run"}
    config["tls"] |= {"certificate": folder / f"{name}.pem", "key": folder / f"{name}.key"}
    home.mkdir()
    (home / "host.toml").write_text(tables.dumps(config))
    daemon = BIN / "gangwayd", "--config", home / "host.toml"
    return subprocess.Popen(["ip", "netns", "exec", control["netns"], *daemon])


def case(site, has_trigger):
    server = launch(site, "r01-h01")
    coordinator = json.loads(gangway(site, "status", "--json")[1])["coordinator"]
    control = restore_lab.Lab(site.root).hosts()[coordinator]
    sql = site.on_controller, "mariadb", "--no-defaults", "-Nh", CONTROLLER, "nova_api"
    daemon = start_host_beside(site, control)
    try:
        need("its host", lambda: "c1-h01" in gangway(site, "host", "list")[1])
        refusal = gangway(site, "rack", "set-cap", "c1", "2Mbps")[1]
        cap = int(re.search(r"the least is (\d+) Mbps", refusal)[1])
        gangway(site, "rack", "set-cap", "c1", f"{cap}Mbps")
        made = Api(site).post(NOVA, "/os-aggregates", {"aggregate": {"name": "large"}})
        entries = cap * 10**6 // 8 * 2 // 500 if has_trigger else 1
        rows = f"{made['aggregate']['id']}, RPAD(seq, 250, 'k'), REPEAT('v', 250)"
        insert = "INSERT INTO aggregate_metadata (aggregate_id, `key`, value)"
        linux.tool(*sql, script=f"{insert} SELECT {rows} FROM seq_1_to_{entries}")

        def plan():
            for _ in range(2):  # the first may use what the coordinator still knows
                status, text = gangway(site, "doctor")
                if "OpenStack" in text or "has not answered" in text:
                    raise NoCase(text)
            status, text = gangway(site, "vm", "move", server.domain, "--to", "r02", "--dry-run")
            if status:
                raise NoCase(text)

        share = fullest_second_into(control["pid"], plan) / (cap * 1e6)
        say(f"the fullest second had {share:.2f} of the cap of {cap} Mbps")
        return share > 1 and f"{share:.2f} times the cap"
    finally:
        linux.tool(*sql, script="DELETE FROM aggregate_metadata")
        daemon.kill()


main(case)
