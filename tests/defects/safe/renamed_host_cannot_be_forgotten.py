"""A host is drained and renamed, and the coordinator restarts. The old name can then never be forgotten.

`host forget` asks for a drain or for `confirm-off`, and both refuse. Its rack is never safe again.
With `control`, the coordinator does not restart.
"""

import harness

from restore_lab import Bug, IS_CONTROL, Site, run, within
from domains import Fleet

OLD, NEW = "r01-h02", "r01-h09"


def case(lab):
    fleet, site = Fleet(lab, hosts=(2, 2)), Site(lab)
    fleet.start(OLD, "db")
    fleet.wait_until_listed({"db": OLD})
    fleet.drain(OLD, "--to", "r02")
    files, pki = lab.layout.host(OLD), lab.layout.certificates
    harness.execute("gangway", "certs", "issue", pki, "--role", "host", "--rack", "r01", NEW)
    lab.command("strike", "kill", OLD)
    config = files.config.read_text().replace(f'"{OLD}"', f'"{NEW}"')
    files.config.write_text(config.replace(f"{pki}/{OLD}", f"{pki}/{NEW}"))
    lab.command("undo", "kill")
    fleet.wait_until_live([NEW])
    if not IS_CONTROL:
        coordinator = site.status()["coordinator"]
        site.stop(coordinator, is_store=False)
        site.start(coordinator, is_store=False)
        fleet.wait_until_live([NEW])

    if within(20, lambda: site.gangway("host", "forget", OLD).returncode == 0):
        fleet.drain("r01")
        return f"{OLD} is forgotten, and r01 is safe"
    site.show("host", "forget", OLD)
    site.show("host", "confirm-off", OLD)
    drained = site.gangway("drain", "r01", timeout=100)
    if site.gangway("host", "forget", OLD).returncode == 0:
        return f"{OLD} was forgotten by the advice of `host forget`"
    raise Bug(f"the drained {OLD} cannot be forgotten. {drained.stdout.splitlines()[-1]}")


run(case)
