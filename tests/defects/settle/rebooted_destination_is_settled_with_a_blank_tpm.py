"""After a restore, `vm settle` gives a domain to a rebooted destination that never got its TPM's state.

The site loses power in the pause. The destination returns, and the store is restored. libvirt had made a
blank TPM as it prepared the arrival. `require_state_of_arrival()` tells that from the guest's only by a
note in the run directory, which the reboot has removed. In the control the destination keeps its power.
"""

# Open: `vm settle` takes a blank TPM for the guest's once the destination has rebooted.
# Breaks: K1
# Slow: it restores the store.

import subprocess

from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, await_marks_of, run, start_probed
from common import confirm_off
from domains import Fleet, TPM
from faults_lab import SOURCE, boot, drain_held, starts
from harness import wait_for


def case(lab):
    fleet, site = Fleet(lab, tpms=True), Site(lab)
    start_probed(fleet, SOURCE, "db", devices=TPM)
    certificate = fleet.tpm_certificate(SOURCE, "db")
    backup = site.backup()
    await_marks_of(lab, fleet.uris)
    with drain_held(lab, "db", "paused") as (drain, destination):
        subprocess.run(["sync", "--file-system", lab.layout.host(destination).libvirt], check=True)
        for host in CONTROLS:
            site.stop(host)
        if not IS_CONTROL:
            fleet.cut_power(destination, confirm=False)
        fleet.cut_power(SOURCE, confirm=False)
    drain.kill()
    site.restore(backup)
    if not IS_CONTROL:
        boot(fleet, destination)
    wait_for(lambda: site.disputing() >= set(fleet.uris) - {SOURCE})
    site.accept()
    fleet.wait_until_live(set(fleet.uris) - {SOURCE})
    confirm_off(lab, SOURCE)
    wait_for(lambda: "vm settle" in site.gangway("vm", "list", "--json").stdout)
    site.show("vm", "list")

    done = site.show("vm", "settle", "db", "--on", destination)
    if done.returncode != 0:
        assert "TPM" in done.stderr, "refused for another reason"
        return "`vm settle` refuses, since the TPM's state is on the lost host"
    assert starts(fleet.domain(destination, "db"))
    states = (lab.layout.host(destination).libvirt / "lib/libvirt/swtpm").rglob("*.permall")
    if not any(certificate in state.read_bytes() for state in states):
        raise Bug(f"`vm settle` exited with 0, and db boots on {destination} with a blank TPM")
    return "db has its own TPM"


run(case)
