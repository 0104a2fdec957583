"""Each control host is a host for guests too, under the same name, as docs/setup.md allows. So each
name has two certificates. Both are rotated as documented, and `certs revoke --superseded` is run. It
revokes the control hosts' current certificates, and the cluster has no control plane any more.
With `control` the hosts for guests have names of their own.
"""

# Breaks: I5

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
        authority = site.folder / "authority"  # the machine that is not part of the cluster
        shutil.copytree(site.pki, authority)
        issue = lambda *arguments: execute("gangway", "certs", "issue", authority, *arguments)
        names = set(CONTROL)
        for name in CONTROL:
            issue("--role", "control", f"{name}={site.ip[name]}")
            for file in (f"{name}.key", f"{name}.pem"):
                shutil.copy(authority / file, site.pki)
            host = name if WITH_TRIGGER else name + "-host"
            issue("--role", "host", "--rack", "outside", host)
            names.add(host)
        logged = lambda text: all(text in (site.folder / f"{n}.log").read_text() for n in CONTROL)
        assert within(30, lambda: logged("loaded the new"))
        assert within(30, site.serves)
        print(execute("gangway", "certs", "revoke", authority, "--superseded", *names).stdout)
        shutil.copy(authority / "revoked.pem", site.pki)
        assert within(30, lambda: logged("certificates are revoked now"))
        serves = within(30, site.serves)
        print("vm list:", *site.gangway("vm", "list", timeout="3s"))
        return not serves, "the control hosts " + ("serve" if serves else "are all revoked")


judge(case)
