"""While a fourth member is being added, one old disk makes the store lose a write that it confirmed.

`store.members` has the new name, whose machine has not yet started, so etcd still has three voters.
c2 is down while c1 and c3 confirm a write. After a blackout, c1 returns with an old disk. The
supervisors count four voters, and so start both laggards beside the best log. Those two are a
majority of three, and elect a leader if c3's etcd is slower to start.
It shows in most runs. With `control`, no name is added.
"""

# Slow: its case is a race, and recovery_plan_test.cc has the same one.

import shutil
import signal
import time

from loopback_site import run
from restore_lab import Bug, IS_CONTROL, say, within
from gangway_lab import processes
from harness import wait_for

THREE = "c1", "c2", "c3"
ALL = THREE if IS_CONTROL else (*THREE, "c4")


def case(site):
    def stop(*names):
        site.stop(*names, *(f"{name}-store" for name in names))

    def start(*names):
        for name in names:
            site.configure_control(name, ALL)
            site.start_daemon(name, is_store=True)
            site.start_daemon(name)

    def await_healthy(count):
        return within(60, lambda: f"{count} of {len(ALL)} healthy" in site.gangway("status").stdout)

    site.certs("init", site.pki)
    site.certs("issue", site.pki, "--role", "admin", "ada")
    site.certs("issue", site.pki, "--role", "control", *(f"{c}={site.ip(c)}" for c in ALL))
    site.start_controls(*THREE)
    for name in THREE:
        votes = lambda: site.log(f"{name}-store").count("is up to date, and votes")
        before = wait_for(votes)
        stop(name)
        if name == "c1":
            time.sleep(0.5)
            shutil.copytree(site.folder / "c1/data", site.folder / "old-disk", symlinks=True)
        start(name)
        wait_for(lambda: votes() > before)
    assert await_healthy(3)

    stop("c2")
    assert site.show("group", "set", "db", "--separate-hosts").returncode == 0
    stop("c1", "c3")
    time.sleep(0.5)
    shutil.rmtree(site.folder / "c1/data")
    (site.folder / "old-disk").rename(site.folder / "c1/data")
    for name in THREE:
        site.note_boot(name)
    start(*ALL)
    children = lambda: processes.descendants(site.processes["c3-store"].pid)
    etcd = wait_for(lambda: [p for p in children() if "--name=c3" in processes.arguments(p)])
    processes.send(etcd, signal.SIGSTOP)
    time.sleep(3)
    processes.send(etcd, signal.SIGCONT)

    site.connect(*ALL)
    say(*(line for line in site.log("c1-store").splitlines(True) if "has a log" in line))
    groups = site.show("group", "list")
    assert groups.returncode == 0
    if "db" not in groups.stdout:
        raise Bug("the group that was confirmed is gone")
    return "the group is there"


run(case)
