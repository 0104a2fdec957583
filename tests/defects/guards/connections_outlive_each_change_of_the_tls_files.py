"""Each kind of connection is held open against each change of the TLS files, beside a store of three.
Those of a certificate that no longer counts must end. Two members must run at every moment, and the
store must outlast the old date of an intermediate that was renewed.
"""

# Slow: it waits for four certificates to expire.

import shutil
import threading
import time
from pathlib import Path

from held_connections import KINDS, OF_DAEMONS, USUAL_LIFE, expect_end, expect_service, hold
from held_connections import hold_until_expiry, revoke, set_up
from loopback_site import AUTHORITY, call, run
from restore_lab import Bug, say, within

CONTROLS = "c1", "c2", "c3"
OF_CONTROL_HOSTS = [kind for kind in KINDS if KINDS[kind][0] == "control"]
OF_OTHERS = [kind for kind in KINDS if kind not in OF_CONTROL_HOSTS]
END = "-----END CERTIFICATE-----\n"


def holders_are_revoked(site, own):
    holders = own.new_holders()
    held = within(60, lambda: hold(site, holders))
    revoke(site, own, *holders.values())
    expect_end(held, "the revocation")


def holders_expire(site, own):
    held, expiry = hold_until_expiry(site, lambda life: own.new_holders(life=life), OF_DAEMONS)
    expect_end(held, "the expiry", expiry)


def an_intermediate_is_revoked(site, own):
    own.issue("people", "/CN=People", "ca", AUTHORITY)
    holders = own.new_holders(signer="people")
    held = within(60, lambda: hold(site, holders, OF_OTHERS))
    revoke(site, own, "people")
    expect_end(held, "the intermediate's revocation")


def an_intermediate_expires(site, own):
    def certify(life):
        own.life = life
        own.issue("guests", "/CN=Guests", "ca", AUTHORITY)
        return own.new_holders(signer="guests")

    held, expiry = hold_until_expiry(site, certify, OF_OTHERS)
    expect_end(held, "the intermediate's expiry", expiry)


def rotate(site, own, life=USUAL_LIFE):
    """c3's certificate before this one is then called "old"."""
    for ending in "pem", "key":
        shutil.copy(site.pki / f"c3.{ending}", site.pki / f"old.{ending}")
    own.certify("c3", "control", site.ip("c3"), life=life)
    site.copy_out(site.pki, "c3")


def a_certificate_is_superseded_before_the_members_have_seen_it(site, own):
    rotate(site, own)
    rotate(site, own)
    held = within(60, lambda: hold(site, {"control": "old"}, OF_CONTROL_HOSTS))
    revoke(site, own, "old")
    expect_end(held, "the revocation")


def a_members_former_certificate_expires(site, own):
    rotate(site, own, life=30)
    expiry, leaf = time.monotonic() + 30, (site.pki / "c3.pem").read_text().split(END)[0]
    assert within(20, lambda: leaf in (site.folder / "c1/data/store/shown.pem").read_text())
    rotate(site, own)
    held = within(5, lambda: hold(site, {"control": "old"}, OF_CONTROL_HOSTS))
    expect_end(held, "the expiry", expiry)


def the_issuer_is_renewed(site, own):
    for life in 50, USUAL_LIFE:
        own.life = life
        words = ["req", "-x509", "-config", "/dev/null", "-subj", "/CN=Control"]
        words += ["-key", "control-ca.key", "-CA", "ca.pem", "-CAkey", "ca.key"]
        issuer = own.openssl(*words, "-addext", AUTHORITY)
        restarts = lambda: [site.log(f"{name}-store").count("and votes") for name in CONTROLS]
        before = restarts()
        for name in CONTROLS:
            chain, draft = site.folder / name / f"{name}.pem", site.folder / "draft"
            draft.write_text(chain.read_text().split(END)[0] + END + issuer)
            draft.rename(chain)
        if not within(20, lambda: all(now > then for now, then in zip(restarts(), before))):
            raise Bug("a member still trusts only the old intermediate")
    time.sleep(55)
    for name in CONTROLS:
        if call(site.https(site.folder / "c1", "c1", name, 7379), "GET /version")[0] != 200:
            raise Bug(f"after the old date, the etcd of {name} takes no connection")


def count_members(site, counts):
    def runs(name):
        pid = site.processes[f"{name}-store"].pid
        try:
            children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
            return any(Path(f"/proc/{each}/comm").read_text() == "etcd\n" for each in children)
        except OSError:
            return False

    while True:
        counts.add(sum(map(runs, CONTROLS)))
        time.sleep(0.005)


def case(site):
    own = set_up(site, CONTROLS)
    assert within(60, lambda: "3 of 3 healthy" in site.gangway("status").stdout)
    counts = set()
    threading.Thread(target=count_members, args=(site, counts), daemon=True).start()
    for change in (
        holders_are_revoked,
        holders_expire,
        an_intermediate_is_revoked,
        an_intermediate_expires,
        a_certificate_is_superseded_before_the_members_have_seen_it,
        a_members_former_certificate_expires,
        the_issuer_is_renewed,
    ):
        say(change.__name__)
        change(site, own)
        expect_service(site)
        if min(counts) < 2:
            raise Bug(f"only {min(counts)} of the members ran, as {change.__name__}")
    return "every connection has ended, and the store has kept its majority"


run(case)
