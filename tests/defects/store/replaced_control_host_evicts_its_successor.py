"""control-3 is replaced at another address, as docs/store.md says. Later the old machine is switched on
again. It removes its successor from the store, which removes it in turn, and so on without end.
With `control` the old machine stays off.
"""

# Breaks: G1

import shutil
import tomllib

from gangway_lab import tables
from ops import CONTROL, Site, WITH_TRIGGER, judge, within


def case():
    with Site() as site:
        for name in CONTROL:
            site.start(name, CONTROL)
        assert within(60, lambda: site.is_whole(CONTROL))
        site.stop("control-3")
        old = site.folder / "old"
        old.mkdir()
        (site.folder / "control-3").rename(old / "data")
        config = tomllib.loads((site.folder / "control-3.toml").read_text())
        config["data_dir"] = old / "data"
        for key in ("certificate", "key"):
            config["tls"][key] = shutil.copy(config["tls"][key], old)
        (old / "control.toml").write_text(tables.dumps(config))

        site.ip["control-3"] = f"{site.net}.33"
        for name in CONTROL[:2]:
            site.start(name, CONTROL)
            assert within(60, site.serves)
        site.start("control-3", CONTROL, reboot=True)
        assert within(60, lambda: site.is_whole(CONTROL))

        log = site.folder / "control-3-store.log"
        rejoins = lambda: log.read_text().count("rejoining the store")
        before = rejoins()
        if WITH_TRIGGER:
            site._spawn("control-3", "old-store", "store", "--config", old / "control.toml")
        within(30, lambda: rejoins() >= before + 3)
        return (
            rejoins() > before,
            f"the new machine was put out of the store {rejoins() - before} times",
        )


judge(case)
