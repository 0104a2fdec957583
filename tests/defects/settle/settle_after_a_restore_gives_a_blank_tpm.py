"""After a restore, `vm settle` gives a domain to a destination that never got the state of its TPM.

The store and the source are lost in the pause. The destination has defined the domain, and its move file
says that it never ran there. `vm settle` takes that definition for the administrator's own, and so skips
its refusal of a domain with a TPM. In the control the store survives, and `vm settle` refuses.
"""

# Slow: it restores the store.

from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, await_marks_of, run, start_probed
from common import confirm_off
from domains import Fleet, TPM
from faults_lab import SOURCE, drain_held, starts
from harness import wait_for


def case(lab):
    fleet, site = Fleet(lab, tpms=True), Site(lab)
    start_probed(fleet, SOURCE, "db", devices=TPM)
    certificate = fleet.tpm_certificate(SOURCE, "db")
    backup = site.backup()
    await_marks_of(lab, fleet.uris)
    with drain_held(lab, "db", "paused") as (drain, destination):
        for host in () if IS_CONTROL else CONTROLS:
            site.stop(host)
        fleet.cut_power(SOURCE, confirm=False)
    drain.kill()
    if not IS_CONTROL:
        site.restore(backup)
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
