"""A guest has run at its destination, which loses power before the commit, and is confirmed off. The domain
is returned to its source, and has the TPM of its handover there. The control has no TPM.
"""

# Open: what a guest wrote to its TPM or variables on a lost destination is missing after a return.
# Breaks: B4

from faults_lab import Bug, CONTROL, SOURCE, attempt, drain_held, last_error, run, runs_on, watch
from domains import Fleet, TPM, disk
from harness import wait_for
from small import image


def case(lab):
    fleet = Fleet(lab, hosts=(1, 1), tpms=True)
    watch(lab, "db")
    file = image(lab.layout.guests / "db.img")
    uuid = fleet.start(SOURCE, "db", devices=disk(file) + ("" if CONTROL else TPM)).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})
    with drain_held(lab, "db", "resumed") as (_, end):
        lab.command("strike", "kill", end)
    wait_for(lambda: runs_on(fleet, "db") == [end])
    fleet.cut_power(end)
    wait_for(lambda: "may be out of date" in (last_error(lab, uuid) or ""))

    settle = "vm", "settle", "db", "--disk", f"vda={file}", "--on"
    status, said = attempt(lab, *settle, SOURCE)
    if CONTROL:
        assert status == 0
        return "db is settled"
    if status == 0:
        raise Bug(f"db is settled with the TPM that it had before it ran on {end}")
    assert "may be older" in said, "refused for another reason"
    return "`vm settle` refuses the older TPM"


run(case)
