"""A copy of a domain that a move or a failure has left behind must never run."""

import libvirt
import pytest
from domains import Fleet
from harness import needs_root, wait_for
from test_libvirt_faults import GUEST, SOURCE, Move
from virt import Copy, Observer, cluster, linux

pytestmark = [needs_root, pytest.mark.long]


def test_a_restart_on_the_source_is_a_boot_although_that_has_a_paused_copy(lab):
    lab.up(cluster(linux("memory")))
    with Observer(lab, GUEST) as observer:
        move = Move(lab, observer)
        with move.resumed():  # without a mirror, the move cannot commit
            (mirror,) = {"r02-h01", "r02-h02"} - {move.qemu("destination")[1]}
            lab.command("strike", "kill", mirror)
        lab.gangway("drains", "cancel")
        move.drain.wait(300)
        lab.gangway("uncordon", "r01")
        assert lab.vms()[GUEST]["uncommitted_source"] == SOURCE
        lines = len(lab.log(GUEST))
        lab.command("strike", "power-loss", "r02")
        wait_for(lambda: len(lab.log(GUEST)) > lines)
    assert lab.log(GUEST)[lines]["event"] == "start"


def test_a_host_that_returns_with_an_empty_data_disk_does_not_start_its_old_domain(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    fleet.start(SOURCE, "web", autostart=True)
    fleet.wait_until_listed({"web": SOURCE})
    fleet.cut_power(SOURCE, "wipe")
    fleet.wait_until_listed({"web": "r01-h02"})
    lab.command("undo", "wipe")
    wait_for(lambda: fleet.copies("web") == {"r01-h02": Copy("running", True, True)})
    log = lab.layout.host(SOURCE).libvirt / "log/libvirt/qemu/web.log"
    assert log.read_text().count("starting up libvirt version") == 1


def test_a_domain_cannot_be_started_anew_on_its_source_while_its_move_is_undecided(lab):
    lab.up(cluster(linux("memory")))
    lab.command("strike", "kill-libvirtd", SOURCE)  # it looks for hooks only as it starts
    lab.command("undo", "kill-libvirtd")
    with Observer(lab, GUEST) as observer:
        with Move(lab, observer).deciding():
            domain = observer.hosts.domain(SOURCE, GUEST)
            domain.destroy()
            with pytest.raises(libvirt.libvirtError, match="Gangway may have moved"):
                domain.create()
        host, state = observer.wait_until_in_one_place(False, states=("running", "shut off"))
        if state == "shut off":  # the move was aborted
            observer.hosts.domain(host, GUEST).create()
    observer.assert_never_ran_twice()
