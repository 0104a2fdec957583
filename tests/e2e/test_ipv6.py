"""A cluster whose addresses are all IPv6, in a network namespace of its own."""

import contextlib
import json
from pathlib import Path

from gangway_lab.network import Namespace
from harness import BIN, execute, needs_root, wait_for
from test_own_etcd_and_authority import HOSTS, Site

# As people write them: not all in their shortest spelling.
CONTROL = {"c1": "[fd00::1]", "c2": "[FD00:0::2]", "c3": "[fd00::0003]"}


class Ipv6Site(Site):
    def start_all(self):
        def start(name, keys, *verbs):
            config = self.configure(name, keys | {"name": name, "data_dir": self.folder / name})
            for verb in verbs:
                self.start("-".join([name, *verb]), BIN / "gangwayd", *verb, "--config", config)

        def issue(*arguments):
            execute("gangway", "certs", "issue", self.pki, "--role", *arguments)

        execute("gangway", "certs", "init", self.pki)
        issue("control", "c1=fd00::1", f"c2={CONTROL['c2']}", f"c3={CONTROL['c3']}")
        issue("admin", "ada")
        store = {"members": {name: f"{ip}:7379" for name, ip in CONTROL.items()}}
        for name, ip in CONTROL.items():
            control = {"api": f"{ip}:7443", "default_cap": "1Gbps"}
            keys = {"address": f"{ip}:7420", "rack": "r2" if name == "c1" else "outside"}
            start(name, keys | {"control": control, "store": store}, ["store"], [])
        for name, (rack, _) in HOSTS.items():
            issue("host", "--rack", rack, name)
            keys = {"address": f"[fd00:{name[1]}::/64]:7420", "memory": "64MiB"}
            keys["control_hosts"] = [f"{ip}:7420" for ip in CONTROL.values()]
            keys["guests"] = {"emulated_program": BIN / "gangway-guest"}
            start(name, keys | {"run_dir": self.memory / name}, [])

    def gangway(self, *arguments):
        config = self.configure("ada", {"api": [f"{ip}:7443" for ip in CONTROL.values()]})
        return json.loads(execute("gangway", "--config", config, "--json", *arguments).stdout)


@needs_root
def test_a_cluster_drains_and_its_store_replicates(tmp_path):
    network = Namespace()
    with network.entered(), contextlib.closing(Ipv6Site(tmp_path)) as site:
        Path("/proc/sys/net/ipv6/conf/lo/disable_ipv6").write_text("0")
        addresses = [f"fd00::{n}" for n in "123"] + [f"fd00:{n}::1" for n in "123"]
        network.batch("ip", ["link set lo up", *(f"address add {a} dev lo" for a in addresses)])
        site.start_all()
        site.drain_a_guest()
        site.expect_it_committed()
        status = site.gangway("status")
        assert [host["address"] for host in status["hosts"]] == [
            f"[{a}]:7420" for a in addresses[3:]
        ]
        assert [member["address"] for member in status["store"]] == [
            f"[{a}]:7379" for a in addresses[:3]
        ]
        site.gangway("uncordon", "r1")
        findings = site.gangway("doctor", "r1", "--max-pause", "60s")["findings"]
        assert not [each for each in findings if each["topic"] in ("network", "store")]

        for name in "c2", "c2-store":
            site.kill(name)
        site.gangway("cordon", "r1")
        wait_for(lambda: site.gangway("vm", "list"))
