"""`virsh suspend` falls into the short migration job by which a dry run asks libvirt about a domain.
`vm list` then calls that domain paused, as if something had failed. Control: no dry run is made."""

# Slow: its set-up is a race.

import time

from fleet_lab import PAUSE, WITH_TRIGGER, judge, libvirt, site, wait_for


def case():
    with site((1, 1)) as fleet:
        fleet.populate(db="r01-h01")
        domain, client = fleet.domain("r01-h01", "db"), None
        deadline = time.monotonic() + 60
        while True:
            if WITH_TRIGGER and (client is None or client.poll() is not None):
                client = fleet.spawn("drain", "r01", "--dry-run", *PAUSE)
            domain.suspend()
            if domain.state()[1] != libvirt.VIR_DOMAIN_PAUSED_USER or not WITH_TRIGGER:
                break
            domain.resume()
            assert time.monotonic() < deadline, "no suspend fell into a job"
        state = lambda: fleet.lab.vms()["db"]["state"]
        time.sleep(8)  # longer than the list may lag
        wait_for(lambda: state() != "running")
        return state() != "suspended", f"db is listed as {state()}"


judge(case)
