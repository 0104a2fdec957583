"""After the upgrade from 0.2.0, a staging says that its hosts have lost the pages that they still have.

That release wrote no StagedNote, so the hosts list no staged guest. `drains list` says "0/1 staged",
and the report blames a loss or a full disk. The dry run says that all is still good, which is true.
With `control`, the staging is made after the upgrade, and the daemons then restart in the same way.
It needs 67402373's programs in $GANGWAY_OLD_BIN, or in build/releases.
"""

# Slow: it needs an earlier release.

import os

from restore_lab import Bug, CONTROLS, IS_CONTROL, OldSite, run, within
from domains import Fleet

os.environ.setdefault("GANGWAY_OLD_BIN", "build/releases/67402373/build/bin")


def case(lab):
    site, fleet = OldSite(lab), Fleet(lab)

    def upgrade():
        for host in (*CONTROLS, *fleet.uris):
            site.upgrade(host)
        site.install_client()
        fleet.wait_until_live()

    fleet.start("r01-h01", "db")
    if IS_CONTROL:
        upgrade()
    fleet.wait_until_listed({"db": "r01-h01"})
    assert site.show("stage", "r01").returncode == 0
    upgrade()
    (staging,) = site.ask("drains", "list")
    is_lost = lambda: "has lost staged" in site.gangway("drains", "report", staging["id"]).stdout
    if not within(15, is_lost) or within(35, lambda: not is_lost()):
        return "db is still called staged"
    site.show("drains", "report", staging["id"])
    assert "still good" in site.show("drain", "r01", "--dry-run").stdout
    raise Bug("the report says that the staged pages are lost, and the dry run that they are good")


run(case)
