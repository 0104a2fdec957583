"""An administrator is demoted: the name gets a viewer's certificate, and `certs revoke --superseded` is run
to end the old one. It exits with 0 and revokes nothing, so the old certificate still changes the
cluster. With `control` the new certificate is an administrator's too.
"""

# Breaks: I5, I1

import shutil

from harness import execute
from ops import CONTROL, Site, WITH_TRIGGER, judge, within


class RevokingSite(Site):
    def tls(self, name):
        return super().tls(name) | {"revoked": self.pki / "revoked.pem"}


def case():
    with RevokingSite() as site:
        for name in CONTROL:
            site.start(name, CONTROL)
        assert within(60, lambda: site.is_whole(CONTROL))
        authority = site.folder / "authority"  # the site goes on using the old files
        shutil.copytree(site.pki, authority)
        certs = lambda *words: execute("gangway", "certs", words[0], authority, *words[1:]).stdout
        certs("issue", "--role", "viewer" if WITH_TRIGGER else "admin", "admin")
        print(certs("revoke", "--superseded", "admin"))
        certs("issue", "--role", "viewer", "witness")  # so that the daemons log the new list
        certs("revoke", "witness")
        shutil.copy(authority / "revoked.pem", site.pki)
        logs = lambda: [(site.folder / f"{name}.log").read_text() for name in CONTROL]
        assert within(30, lambda: all("certificates are revoked now" in log for log in logs()))
        status, text = site.gangway("group", "set", "web", "--max-moving", "1", timeout="3s")
        return (
            status == 0,
            f"`group set` with the old certificate exits with {status}: {text[:150]}",
        )


judge(case)
