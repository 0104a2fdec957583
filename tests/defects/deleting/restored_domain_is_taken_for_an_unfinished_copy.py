"""A destination's daemon dies inside Prepare. The administrator destroys the empty copy, saves the domain
at its source, and restores it there, paused. The next daemon must leave it alone."""

# Breaks: A2

import libvirt
from common import notes_on
from harness import wait_for
from small import A, B, B2, await_end_of_abort, run, soon, start_drain
from virt import incoming_qemus_held


def case(lab, fleet):
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    notes = lambda host: notes_on(lab, host, "preparing")
    with incoming_qemus_held(lab) as is_held:
        start_drain(lab, "r01", "--detach")
        wait_for(is_held)
        (host,) = filter(notes, (B, B2))
        lab.command("strike", "kill", host)
        lab.gangway("drains", "cancel")
    arriving = [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_MIGRATION]
    wait_for(lambda: fleet.domain(host, "web").state() == arriving)
    fleet.domain(host, "web").destroy()
    await_end_of_abort(lab, fleet, "web")
    saved = str(lab.layout.guests / "web.save")
    domain.save(saved)
    fleet.wait_until_listed({})
    fleet.connection(host).restoreFlags(saved, None, libvirt.VIR_DOMAIN_SAVE_PAUSED)
    lab.command("undo", "kill")
    wait_for(lambda: not notes(host))
    is_listed = soon(lambda: fleet.running() == {"web": host}, 10)
    return not is_listed, f"its copies: {fleet.copies('web')}"


run(case)
