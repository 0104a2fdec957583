"""control-3 is replaced by a machine in another rack, and the old machine is switched on again. Its control
daemon writes its own rack over its successor's. The racks of control-1 and of the new control-3 are then
both called safe to switch off, which stops the store. With `control` the old machine stays off.
"""

# Breaks: E2

import shutil
import tomllib

from gangway_lab import tables
from ops import CONTROL, WITH_TRIGGER, Site, execute, judge, within

RACKS = {"control-1": "r01", "control-2": "outside", "control-3": "r03"}


class RackedSite(Site):
    def _spawn(self, name, log, *arguments):
        if name in RACKS and "store" in arguments:  # only once, since that daemon then reads it
            file = self.folder / f"{name}.toml"
            file.write_text(tables.dumps(tomllib.loads(file.read_text()) | {"rack": RACKS[name]}))
        super()._spawn(name, log, *arguments)

    def add_rack(self, rack, number):
        name = f"{rack}-h01"
        execute("gangway", "certs", "issue", self.pki, "--role", "host", "--rack", rack, name)
        config = {
            "name": name,
            "rack": rack,
            "address": f"{self.net}.{number}:7421",
            "control_hosts": [f"{self.ip[each]}:7420" for each in CONTROL],
            "memory": "64MiB",
            "data_dir": self.folder / f"{name}-data",
            "run_dir": self.folder / f"{name}-run",
            "guests": {"libvirt_uri": "none"},
            "tls": self.tls(name),
        }
        self.ip[name] = f"{self.net}.{number}"
        (self.folder / f"{name}.toml").write_text(tables.dumps(config))
        self._spawn(name, name, "--config", self.folder / f"{name}.toml")


def case():
    with RackedSite() as site:
        for name in CONTROL:
            site.start(name, CONTROL)
        assert within(60, lambda: site.is_whole(CONTROL))
        site.stop("control-3")
        old = site.folder / "old"
        old.mkdir()
        config = tomllib.loads((site.folder / "control-3.toml").read_text())
        config["data_dir"] = shutil.move(site.folder / "control-3", old)
        config["boot_id_file"] = old / "boot"
        (old / "boot").write_text("another boot\n")
        for key in ("certificate", "key"):
            config["tls"][key] = shutil.copy(config["tls"][key], old)
        (old / "control.toml").write_text(tables.dumps(config))
        old_address, site.ip["control-3"] = site.ip["control-3"], f"{site.net}.33"
        RACKS["control-3"] = "r04"
        for name in CONTROL[:2]:
            site.start(name, CONTROL)
            assert within(60, site.serves)
        site.start("control-3", CONTROL, True)
        assert within(120, lambda: site.is_whole(CONTROL))
        site.add_rack("r01", 101), site.add_rack("r04", 104)
        assert within(
            90, lambda: site.gangway("host", "list", "--json")[1].count('"live": true') == 2
        )
        key = "/gangway/settings/control-3"
        record = lambda: site.etcdctl("control-2", "get", "--hex", "--print-value-only", key)
        names = lambda rack: rack.encode().hex() in record().replace("\\x", "")
        assert within(60, lambda: names("r04"))
        successor = site.running["control-3"].pop()  # its control daemon, so that it writes no more
        successor.kill()
        successor.wait()
        if WITH_TRIGGER:
            site.ip["old"] = old_address
            site._spawn("old", "old-store", "store", "--config", old / "control.toml")
            site._spawn("old", "old", "--config", old / "control.toml")
            has_refrained = lambda: "was replaced" in (site.folder / "old.log").read_text()
            assert within(90, lambda: has_refrained() or names("r03"))
        assert within(120, lambda: site.gangway("drain", "r04", timeout="60s")[0] == 0)
        ask = lambda: site.gangway("drain", "r01", timeout="60s")
        is_clear = lambda status, said: status == 0 or "majority" in said
        status, said = within(120, lambda: is_clear(*(answer := ask())) and answer)
        if status != 0:
            return False, f"the second rack is refused: {said}"
        site.stop("control-1"), site.stop("control-3")
        serves = within(20, site.serves)
        return (
            not serves,
            f"both racks were called safe; the store {'serves' if serves else 'has stopped'}",
        )


judge(case)
