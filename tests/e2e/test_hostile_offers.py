"""A source offers XML that disagrees with the record of its move. See docs/security.md."""

import pytest
from domains import Fleet, xml
from harness import etcdctl, needs_root, wait_for
from peer import message_types
from test_domain_arrivals import drain_held, start
from test_domain_hooks import gate_in
from test_hostile_domains import HOSTILE, ROOM, RUNNING, VICTIM, LyingLibvirt, attacks
from virt import Copy, move_files

pytestmark = [needs_root, pytest.mark.long]


def refusal_of_a_lie(fleet, name, truth, lie, after_the_plan=lambda: None):
    """Drains a domain of that name, whose offer has the lie. Returns why its move was aborted."""
    room = ROOM.replace("x" * (len(lie) - len(truth)), "", 1).encode()  # the length must stay

    def change(reply):
        if ROOM.encode() not in reply:
            return reply
        before, _, after = reply.rpartition(truth)
        return (before + lie + after).replace(ROOM.encode(), room)

    fleet.configure(["r02-h02"], "guests", libvirt_uri="")
    LyingLibvirt(fleet.uris[HOSTILE], fleet.lab.layout.host(HOSTILE).libvirt_run / "liar", change)
    fleet.configure([HOSTILE], "guests", libvirt_uri="qemu+unix:///system?socket=/run/liar")
    fleet.configure([HOSTILE], "hooks", timeout="45s", before_move=["sh", "-c", gate_in(fleet.lab)])
    fleet.start(HOSTILE, name, ROOM).undefine()  # or its definition would be in the offer too
    wait_for(lambda: HOSTILE in fleet.running().values())
    drain = fleet.lab.start_drain("r01")
    wait_for((fleet.lab.folder / f"at-gate-{name}").exists)
    after_the_plan()
    (fleet.lab.folder / "open").touch()
    aborts = lambda: [line for line in fleet.log(HOSTILE).splitlines() if " aborted: " in line]
    wait_for(lambda: aborts() or drain.poll() is not None)
    return aborts()[0]


def test_a_domain_cannot_pass_for_a_namesake_that_runs_at_its_destination(lab):
    """libvirt reads the name as "bank2". A daemon that read "bank" would take the neighbour's QEMU
    for the new one, and write pages into it."""
    fleet, lie = Fleet(lab), b"<name>bank<![CDATA[2]]></name>"
    refusal_of_a_lie(fleet, "bank", b"<name>bank</name>", lie, lambda: fleet.start(VICTIM, "bank"))
    assert fleet.copies("bank") == {HOSTILE: Copy("running", False, False), VICTIM: RUNNING}
    assert not list(lab.layout.host(VICTIM).libvirt.glob("log/libvirt/qemu/bank2*"))


def test_a_domain_gets_no_more_memory_than_its_record_says(lab):
    fleet = Fleet(lab)
    reason = refusal_of_a_lie(fleet, "large", b">32768</memory>", b">3145728</memory>")
    assert "more than its record says" in reason
    lab.gangway("drains", "cancel")
    wait_for(lambda: list(fleet.copies("large")) == [HOSTILE])


def test_vm_settle_defines_no_forged_definition(lab):
    fleet = Fleet(lab)
    uuid = start(lab, fleet, "web", autostart=True).UUIDString()
    with drain_held(lab, "web", "paused") as (drain, _, destination):
        fleet.cut_power(HOSTILE)
    assert drain.wait(300) == 3
    wait_for(lambda: move_files(lab) == {HOSTILE})
    lab.gangway("host", "confirm-off", HOSTILE)

    _, devices, refused = attacks(lab.layout.guests)["emulator"]
    forged = xml("web", f"<uuid>{uuid}</uuid>", devices).encode()
    saved = message_types()["SavedDomain"](
        author=HOSTILE, xml=forged, xml_bytes=len(forged), persistent=True
    )
    (key,) = etcdctl(lab, "get", "--keys-only", "--prefix", "~/domains/").split()
    etcdctl(lab, "put", key, value=saved.SerializeToString())
    assert refused in lab.gangway("vm", "settle", "web", "--on", destination, status=1).stderr
    assert not fleet.copy(destination, "web")
