"""A stranded domain with UEFI variables is recovered by hand, and loses its autostart.

The administrator defines it from `vm definition`, which is only XML, and then runs `vm settle`. That
restores the saved autostart and checkpoints only if it defines the domain itself. Nothing says so.
The control's domain has no variables, so `vm settle` defines it.
"""


from faults_lab import Bug, CONTROL, SOURCE, attempt, drain_held, last_error, run, say, watch
from domains import Fleet, xml
from harness import wait_for
from virt import move_files

UEFI = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/></os>"""


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "web")
    text = xml("web").replace("machine='pc'", "machine='q35'").replace(">32<", ">128<")
    domain = fleet.connection(SOURCE).defineXML(text if CONTROL else text.replace("</os>", UEFI))
    domain.setAutostart(True)
    domain.create()
    fleet.wait_until_listed({"web": SOURCE})
    with drain_held(lab, "web", "paused") as (drain, end):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    wait_for(lambda: not fleet.connection(end).listAllDomains() and move_files(lab) == {SOURCE})

    say(advice := wait_for(lambda: last_error(lab, domain.UUIDString())))
    options = ["--accept-state"] if "--accept-state" in advice else []
    if not CONTROL:
        fleet.connection(end).defineXML(lab.gangway("vm", "definition", "web").stdout)
    assert attempt(lab, "vm", "settle", "web", "--on", end, *options)[0] == 0
    if not fleet.copy(end, "web").autostart:
        attempt(lab, "events")
        raise Bug(f"web is settled on {end} without its autostart")
    return f"web is on {end}, with its autostart"


run(case)
