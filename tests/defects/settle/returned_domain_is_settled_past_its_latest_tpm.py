"""A guest has run at its destination, which loses power before the commit, and is confirmed off. That host
comes back with the guest's TPM, and `vm settle` still takes the source's. The control has no TPM.
"""

from faults_lab import (
    Bug,
    CONTROL,
    SOURCE,
    attempt,
    boot,
    drain_held,
    last_error,
    run,
    runs_on,
    watch,
)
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
    boot(fleet, end)
    wait_for(lambda: "is back" in (last_error(lab, uuid) or ""))
    fleet.wait_until_live()

    settle = "vm", "settle", "db", "--disk", f"vda={file}", "--on"
    status, said = attempt(lab, *settle, SOURCE)
    if CONTROL:
        assert status == 0
        return "db is settled"
    if status == 0:
        raise Bug(f"db is settled with the TPM that it had before it ran on {end}")
    assert "may be older" in said, "refused for another reason"
    assert attempt(lab, "vm", "settle", "db", "--on", end)[0] == 0
    return "db is settled only where its latest TPM is"


run(case)
