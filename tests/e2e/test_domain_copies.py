"""A copy of a domain that a move or a failure has left behind must never run."""

import libvirt
import pytest
from harness import needs_root, wait_for
from test_libvirt_faults import GUEST, SOURCE, Move
from virt import FENCED, Observer, cluster, linux

pytestmark = [needs_root, pytest.mark.long]


def test_a_start_on_the_source_is_a_boot_although_that_had_a_paused_copy(lab):
    lab.up(cluster(linux("memory")))
    with Observer(lab, GUEST) as observer:
        move = Move(lab, observer)
        with move.resumed():  # without that daemon, the move cannot commit
            lab.command("strike", "kill", move.qemu("destination")[1])
        lab.gangway("drains", "cancel")
        move.drain.wait(300)
        lab.gangway("uncordon", "r01")
        assert lab.vms()[GUEST]["uncommitted_source"] == SOURCE
        lines = len(lab.log(GUEST))
        off = lab.command("strike", "power-loss", "r02")
        # Others may have migrated it to the destination's neighbour, which is off too.
        settle = f"vm settle {GUEST} --on {SOURCE}"
        wait_for(lambda: f"run `gangway {settle}`" in lab.vms()[GUEST]["last_error"])
        wait_for(lambda: "went down with" in lab.vms()[GUEST]["last_error"])
        lab.gangway(*settle.split())
        assert observer.wait_until_in_one_place(False, ["shut off"], off=off)[0] == SOURCE
        observer.hosts.domain(SOURCE, GUEST).create()
        wait_for(lambda: len(lab.log(GUEST)) > lines)
    assert lab.log(GUEST)[lines]["event"] == "start"


def test_a_domain_cannot_be_started_anew_on_its_source_while_its_move_is_undecided(lab):
    lab.up(cluster(linux("memory")))
    lab.command("strike", "kill-libvirtd", SOURCE)  # it looks for hooks only as it starts
    lab.command("undo", "kill-libvirtd")
    with Observer(lab, GUEST) as observer:
        with Move(lab, observer).deciding():
            domain = observer.hosts.domain(SOURCE, GUEST)
            domain.destroy()
            with pytest.raises(libvirt.libvirtError, match=FENCED):
                domain.create()
        host, state = observer.wait_until_in_one_place(False, states=("running", "shut off"))
        if state == "shut off":  # the move was aborted
            observer.hosts.domain(host, GUEST).create()
    observer.assert_never_ran_twice()
