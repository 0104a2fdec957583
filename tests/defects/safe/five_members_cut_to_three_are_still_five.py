"""Five control hosts are reduced to three: two are taken out of `store.members`, each of the
others is restarted in turn, and the two are switched off. etcd still has five voters. Gangway
shows three healthy members, and calls one of their machines safe to switch off. With `control`
the cluster has had three from the start.
"""

import time

from ops import CONTROL, Site, WITH_TRIGGER, judge, within

FIVE = [f"control-{n}" for n in range(1, 6)]


def case():
    with Site() as site:
        first = FIVE if WITH_TRIGGER else CONTROL
        for name in first:
            site.start(name, first)
        assert within(60, lambda: site.is_whole(first))
        time.sleep(3)
        for name in CONTROL:
            site.start(name, CONTROL)
            time.sleep(5)
        site.stop("control-4"), site.stop("control-5")
        if not within(40, lambda: site.is_whole(CONTROL)):
            site.complaints(*CONTROL)
            return False, "the change is not taken for done"
        site.start_host("control-3", CONTROL)
        assert within(120, lambda: '"live": true' in site.gangway("host", "list", "--json")[1])
        print("status:", site.members())
        print("etcd's voters:", len(site.etcdctl("control-1", "member", "list").splitlines()))
        print("doctor:", *site.gangway("doctor"))
        status, said = site.gangway("drain", "edge")
        print("drain of control-3's machine:", status, said.splitlines()[-1])
        if status != 0:
            return False, "the machine is not called safe"
        site.stop("control-3")
        time.sleep(3)
        serves = within(20, site.serves)
        print("after switching it off, the store", "serves" if serves else "is down")
        site.start("control-3", CONTROL, reboot=True)
        returns = within(60, lambda: site.is_whole(CONTROL))
        print(
            "after switching it on again, the store",
            "is whole" if returns else f"is not whole: {site.members()}, serves: {site.serves()}",
        )
        if not returns:
            site.complaints(*CONTROL)
        return (
            not (serves and returns),
            f"the store {'survived' if serves else 'stopped'} without a machine that was called safe, and {'came' if returns else 'did not come'} back",
        )


judge(case)
