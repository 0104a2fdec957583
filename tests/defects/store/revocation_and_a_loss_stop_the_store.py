"""control-3's certificate is revoked, so the others remove it. Then control-1 is lost for good. control-3 gets
a new certificate, and both remaining supervisors are restarted with `--abandon control-1`, as docs/store.md
says. The store must serve again, with its records. With `control` nothing is revoked.
With `empty` control-3 comes back on an empty disk, and is abandoned too. With `five` there are five members, and two are lost.
"""

# Slow: it guards against a fix that has been undone, and waits for minutes if that comes back.
# Breaks: G1

import shutil
import sys

from ops import WITH_TRIGGER, Site, execute, judge, tail, within

ALL = [f"control-{n}" for n in range(1, 6 if "five" in sys.argv else 4)]
REVOKED, LOST = ALL[-1], ALL[: len(ALL) // 2]
LEFT = ALL[len(LOST) :]


class RevokingSite(Site):
    def tls(self, name):
        return super().tls(name) | {"revoked": self.pki / "revoked.pem"}


def case():
    with RevokingSite() as site:
        for name in ALL:
            site.start(name, ALL)
        assert within(90, lambda: site.is_whole(ALL))
        assert site.etcdctl(LEFT[0], "put", "/probe", "kept") == "OK"
        if WITH_TRIGGER:
            execute("gangway", "certs", "revoke", site.pki, REVOKED)
            removed = within(20, lambda: REVOKED not in site.etcdctl(LEFT[0], "member", "list"))
            print("removed:", bool(removed))
            assert within(30, lambda: site.etcdctl(LEFT[0], "put", "/probe2", "x") == "OK")
        for name in LOST:
            site.stop(name)
        abandoned = list(LOST)
        if "empty" in sys.argv:
            site.stop(REVOKED)
            shutil.rmtree(site.folder / REVOKED)
            abandoned.append(REVOKED)
        options = [word for name in abandoned for word in ("--abandon", name)]
        for name in LEFT:  # each start issues a new certificate
            site.start(name, ALL, False, *options)
        if within(150, site.serves):
            kept = site.etcdctl(LEFT[0], "get", "--print-value-only", "/probe")
            return kept != "kept", f"the store serves again, and the record is {kept!r}"
        for name in LEFT:
            tail(site.folder / f"{name}-store.log", 7, "")
        tail(site.folder / f"{LEFT[0]}-store.log", 6, "has a log up to")
        tail(site.folder / f"{LEFT[0]}-store.log", 1, "tries")
        return True, f"150 s after {' '.join(options)}, the store is still down"


judge(case)
