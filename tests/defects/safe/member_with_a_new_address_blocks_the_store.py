"""A control host is replaced by one at another address. `store.members` is changed everywhere, and
the daemons are restarted in turn. The site then loses power. With `control` the new machine has
the old address, as store.md asks.
"""

import shutil
import time

from ops import CONTROL, Site, WITH_TRIGGER, judge, within


def case():
    with Site() as site:
        for name in CONTROL:
            site.start(name, CONTROL)
        assert within(120, lambda: site.is_whole(CONTROL))
        time.sleep(3)
        site.stop("control-3")
        shutil.rmtree(site.folder / "control-3")
        if WITH_TRIGGER:
            site.ip["control-3"] = site.net + ".33"
        for name in CONTROL[:2]:
            site.start(name, CONTROL)
            assert within(120, site.serves)
            time.sleep(3)
        site.start("control-3", CONTROL, reboot=True)
        joined = within(120, lambda: site.is_whole(CONTROL))
        print("the new machine has joined:", bool(joined), site.members())
        site.complaints("control-3")
        print(site.etcdctl("control-1", "member", "list"))
        for name in CONTROL:
            site.stop(name)
        for name in CONTROL:
            site.start(name, CONTROL, reboot=True)
        serves = within(120, site.serves)
        print(
            "after a loss of power everywhere the store",
            "serves:" if serves else "stays down",
            site.members(),
        )
        time.sleep(10)
        site.complaints(*CONTROL)
        return (
            not (joined and serves),
            f"the new member {'joined' if joined else 'never joined'}, and after a loss of power the store {'serves' if serves else 'stays down'}",
        )


judge(case)
