"""control-3 is revoked, and then switched off. The store goes on, until its log no longer reaches back to
control-3's. Then control-1 is lost for good. control-3 gets a new certificate, and both remaining supervisors
are started with `--abandon control-1`. The store must serve again. With `control` nothing is revoked.
"""

# Slow: it guards against a fix that was tried and not kept, and waits for minutes if that comes back.
# Breaks: G1

import http.client
import ssl
from concurrent.futures import ThreadPoolExecutor

from ops import CONTROL, WITH_TRIGGER, Site, execute, judge, tail, within

LOST, KEPT, REVOKED = CONTROL
WRITERS, WRITES = 30, 700  # etcd cuts its log after 20,000 entries


class RevokingSite(Site):
    def tls(self, name):
        return super().tls(name) | {"revoked": self.pki / "revoked.pem"}

    def write_much(self, name):
        tls = self.tls(name)
        context = ssl.create_default_context(cafile=tls["authority"])
        context.load_cert_chain(tls["certificate"], tls["key"])
        link = http.client.HTTPSConnection(self.ip[name], 7379, context=context)
        written = 0
        while written < WRITES:
            link.request("POST", "/v3/kv/put", '{"key": "L3g="}')
            answer = link.getresponse()
            answer.read()
            written += answer.status == 200


def case():
    with RevokingSite() as site:
        for name in CONTROL:
            site.start(name, CONTROL)
        assert within(90, lambda: site.is_whole(CONTROL))
        if WITH_TRIGGER:
            execute("gangway", "certs", "revoke", site.pki, REVOKED)
            address = site.ip[REVOKED] + ":7380"
            within(20, lambda: address not in site.etcdctl(KEPT, "member", "list"))
        site.stop(REVOKED)
        assert within(60, lambda: site.etcdctl(KEPT, "put", "/probe", "kept") == "OK")
        print(site.etcdctl(KEPT, "member", "list"))
        with ThreadPoolExecutor(WRITERS) as pool:
            list(pool.map(site.write_much, [KEPT] * WRITERS))
        assert within(60, lambda: list((site.folder / KEPT).glob("store/etcd/member/snap/*.snap")))
        site.stop(LOST)
        for name in (KEPT, REVOKED):  # each start issues a new certificate
            site.start(name, CONTROL, False, "--abandon", LOST)
        if within(150, site.serves):
            kept = site.etcdctl(KEPT, "get", "--print-value-only", "/probe")
            return kept != "kept", f"the store serves again, and the record is {kept!r}"
        tail(site.folder / f"{KEPT}-store.log", 8)
        return True, f"150 s after --abandon {LOST}, the store is still down"


judge(case)
