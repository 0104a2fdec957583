"""A control host is revoked as docs/security.md says: the new revoked.pem goes to the other control hosts,
and their supervisors are restarted, one at a time. Its member of the store must then be cut off.
With `control` its etcd is stopped instead of revoked, which shows that the checks can pass.
"""

# Open: etcd checks the list only for the connections that it accepts.
# Breaks: I5

import json
import shutil

from ops import CONTROL, WITH_TRIGGER, Site, execute, judge, within


class OwnLists(Site):
    """Each machine has its own copy of revoked.pem, and keeps its certificate over restarts."""

    def tls(self, name):
        own = self.folder / f"{name}-revoked.pem"
        if not own.exists():
            shutil.copy(self.pki / "revoked.pem", own)
        return super().tls(name) | {"revoked": own}

    def restart_store(self, name):
        supervisor = self.running[name].pop(0)
        supervisor.terminate()
        supervisor.wait()
        self._spawn(name, name + "-store", "store", "--config", self.folder / f"{name}.toml")


def case():
    with OwnLists() as site:
        for name in CONTROL:
            site.start(name, CONTROL)
        assert within(60, lambda: site.is_whole(CONTROL))
        # With no racks, a revoked coordinator would not be replaced.
        coordinator = json.loads(site.gangway("status", "--json")[1])["coordinator"]
        revoked = next(name for name in CONTROL if name != coordinator)
        others = [name for name in CONTROL if name != revoked]
        execute("gangway", "certs", "revoke", site.pki, revoked)
        for name in (*others, "admin"):
            shutil.copy(site.pki / "revoked.pem", site.tls(name)["revoked"])
        if not WITH_TRIGGER:
            site.stop(revoked)
        for name in others:
            site.restart_store(name)
            assert within(90, lambda: site.members().get(name) and site.serves()), name
        print("members:", site.members())

        def shows():
            site.gangway("group", "set", "after-the-revocation", "--max-moving", "1")
            read = site.etcdctl(revoked, "get", "--prefix", "--keys-only", "/gangway/groups")
            site.etcdctl(revoked, "put", "/written-by", revoked)
            written = site.etcdctl(others[0], "get", "--print-value-only", "/written-by")
            print(repr(read[-100:]), repr(written[-100:]))
            return "after-the-revocation" in read or written == revoked

        shown = within(20, shows)
        print(site.gangway("status"))
        return (
            shown,
            f"the revoked {revoked} {'still reads and writes' if shown else 'is cut off from'} the store",
        )


judge(case)
