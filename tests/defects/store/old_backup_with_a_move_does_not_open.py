"""A backup of protocol 6 is from the middle of a move. It is restored after the upgrade, and every
control daemon exits. One of them starts on that store, and the others run through the restore.
With `control`, the backup is from after the move. It needs 872b4a4a's programs: see OldSite.
"""

# Slow: it needs an earlier release, and takes about a minute.

from restore_lab import Bug, CONTROLS, IS_CONTROL, OldSite, run
from domains import Fleet
from harness import wait_for
from virt import move_files

HOME, PAUSE = "r01-h01", ("--max-pause", "60s")


def case(lab):
    site, fleet = OldSite(lab), Fleet(lab)
    began, go = lab.folder / "began", lab.folder / "go"
    hook = ["/bin/sh", "-c", f"touch {began}; until [ -e {go} ]; do sleep 0.1; done"]
    fleet.configure([HOME], "hooks", before_move=hook, timeout="45s")
    fleet.start(HOME, "db", autostart=True)
    fleet.wait_until_listed({"db": HOME})
    lab.gangway("drain", "r01", *PAUSE, "--detach")
    wait_for(began.exists)
    backup = site.backup()
    go.touch()
    lab.gangway("drain", "r01", *PAUSE)
    if IS_CONTROL:
        backup = site.backup("later.db")
    for host in (*CONTROLS, *fleet.uris):
        site.upgrade(host)
    site.install_client()
    fleet.wait_until_live()
    wait_for(lambda: not move_files(lab))
    copies = fleet.copies("db")

    site.stop(CONTROLS[0], is_store=False)
    site.restore(backup, meanwhile=lambda: site.start(CONTROLS[0], is_store=False))
    ended = lambda: [host for host in CONTROLS if not site.pids(host, is_store=False)]
    is_reported = lambda: "WRONG STORE" in site.gangway("status", timeout=5).stdout
    wait_for(lambda: ended() or is_reported())
    if ended():
        raise Bug(f"{ended()} exited: {fleet.log(ended()[0]).splitlines()[-1]}")

    wait_for(lambda: site.disputing() == set(fleet.uris))
    site.accept()
    fleet.wait_until_live()
    wait_for(lambda: not site.status()["open_drains"])
    if fleet.copies("db") != copies:
        raise Bug(f"db was {copies}, and is {fleet.copies('db')}")
    lab.gangway("uncordon", "r01")
    if site.show("drain", "r02", *PAUSE).returncode != 0 or ended():
        raise Bug(f"the accepted store moves no domain, or these have exited: {ended()}")
    return f"the backup opens, and db moves again: {fleet.copies('db')}"


run(case)
