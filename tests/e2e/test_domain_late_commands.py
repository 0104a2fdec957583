"""Commands that libvirt loses near a handover. test_virsh_migrate.py has them without Gangway."""

import threading

import pytest
from domains import Fleet
from harness import needs_root, wait_for
from last_rounds import Guest, in_last_rounds, patient_fleet
from libvirt_relay import GET_AUTOSTART, relay_calls
from test_domain_arrivals import SOURCE, handed_over, start
from test_virsh_migrate import restart_libvirtd
from virt import Copy, has_no_job, holders, move_files

pytestmark = [needs_root, pytest.mark.long]

RUNNING = Copy("running", True, False)


def told(lab, words):
    return [event["text"] for event in lab.events("web") if words in event["text"]]


@pytest.mark.parametrize(
    "meanwhile", ["nothing", "destroy", "libvirtd restarts", "both restart", "gangwayd restarts"]
)
def test_an_event_tells_what_may_have_reached_only_the_spare_copy(lab, meanwhile):
    fleet = Fleet(lab)
    domain = start(lab, fleet, "web")
    drain, _, destination = handed_over(lab, "web")
    first = wait_for(lambda: holders(lab))
    loses_job = meanwhile in ("libvirtd restarts", "both restart")
    if meanwhile == "destroy":
        domain.destroy()
    if meanwhile in ("both restart", "gangwayd restarts"):
        lab.command("strike", "kill", SOURCE)
    if loses_job:
        restart_libvirtd(fleet)
    if meanwhile == "libvirtd restarts":
        wait_for(lambda: holders(lab) - first)
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert fleet.wait_until_at_rest("web", RUNNING) == destination
    wait_for(lambda: "it has left this host" in fleet.log(SOURCE))  # its last, after each notice
    for words, is_due in (
        (f"give it again on {destination}", loses_job),
        ("has not stopped the guest", meanwhile == "destroy"),
    ):
        assert fleet.log(SOURCE).count(words) == is_due
        wait_for(lambda: len(told(lab, words)) == is_due)


def test_an_event_tells_of_a_destroy_just_after_libvirt_has_called_the_copy_paused(lab):
    fleet = Fleet(lab)
    reached, destroyed = threading.Event(), threading.Event()

    def hold_end_of_look(procedure, message):
        if procedure == GET_AUTOSTART and "moved to" in fleet.log(SOURCE):
            reached.set()
            destroyed.wait()
        return message

    relay_calls(lab, fleet, SOURCE, hold_end_of_look)
    domain = start(lab, fleet, "web")
    drain, _, destination = handed_over(lab, "web")
    wait_for(reached.is_set)
    domain.destroy()
    destroyed.set()
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert fleet.wait_until_at_rest("web", RUNNING) == destination
    wait_for(lambda: "it has left this host" in fleet.log(SOURCE))
    assert fleet.log(SOURCE).count("has not stopped the guest") == 1
    wait_for(lambda: told(lab, "has not stopped the guest"))


@pytest.mark.parametrize("libvirtd", ["stays", "restarts"])
def test_a_suspend_in_the_last_rounds_outlasts_the_daemon(lab, libvirtd):
    fleet = patient_fleet(lab)
    guest = Guest(fleet, "web")
    with in_last_rounds(lab, guest) as (drain, _):
        guest.domain.suspend()
        lab.command("strike", "kill", SOURCE)
        if libvirtd == "restarts":
            restart_libvirtd(fleet)
        wait_for(lambda: has_no_job(fleet.domain(SOURCE, "web")))
    wait_for(lambda: not lab.vms()["web"]["destination"])
    lab.gangway("drains", "cancel")
    lab.command("undo", "kill")
    drain.wait(300)
    wait_for(lambda: not move_files(lab))
    assert guest.states() == {"r01": "paused"}
    assert [line["event"] for line in lab.log("web")] == ["start", "pause", "resume", "pause"]

    fleet.domain(SOURCE, "web").resume()
    fleet.drain("r01")
    assert guest.states() == {"r02": "running"}
