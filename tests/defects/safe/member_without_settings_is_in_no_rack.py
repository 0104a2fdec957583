"""control-3's member of the store runs, in the rack `edge`, but its control daemon has not run yet (or not since the
upgrade). control-1 is down. `edge` is called safe to switch off, and that stops the store.
With `control` that daemon has run once.
"""

# Breaks: E2

import tomllib

from gangway_lab import tables
from ops import CONTROL, Site, WITH_TRIGGER, judge, within


class RackedSite(Site):
    def _spawn(self, name, log, *arguments):
        if name == "control-3":
            file = self.folder / f"{name}.toml"
            file.write_text(tables.dumps(tomllib.loads(file.read_text()) | {"rack": "edge"}))
            if WITH_TRIGGER and log == name:
                return
        super()._spawn(name, log, *arguments)


def case():
    with RackedSite() as site:
        for name in CONTROL:
            site.start(name, CONTROL)
        assert within(60, lambda: site.is_whole(CONTROL))
        site.ip["edge-h01"] = f"{site.net}.9"
        site.start_host("edge-h01", CONTROL)
        assert within(120, lambda: '"live": true' in site.gangway("host", "list", "--json")[1])
        if not WITH_TRIGGER:
            assert within(
                120,
                lambda: "control-3"
                in site.etcdctl("control-2", "get", "--prefix", "/gangway/settings", "--keys-only"),
            )
            daemon = site.running["control-3"].pop()
            daemon.kill(), daemon.wait()
        print("doctor:", *site.gangway("doctor"))
        site.stop("control-1")
        assert within(60, site.serves)
        status, said = site.gangway("drain", "edge")
        print("drain of control-3's rack:", status, said.splitlines()[-1])
        if status != 0:
            return False, "the rack is not called safe"
        site.stop("control-3"), site.stop("edge-h01")
        serves = within(20, site.serves)
        return (
            not serves,
            f"the store {'survived' if serves else 'stopped'} without a rack that was called safe",
        )


judge(case)
