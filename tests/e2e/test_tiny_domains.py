"""The lab's tiny domains, with which one machine drains whole racks."""

import time

from gangway_lab import processes, qemu_guests
from harness import needs_root, wait_for
from test_domain_arrivals import drain_held
from virt import Hosts, anchors, cluster, incoming_qemus_held, linux, move_files

pytestmark = needs_root


def test_tiny_domains_are_drained_and_one_with_a_changed_byte_says_so(lab):
    document = cluster(linux("tiny", "tiny", "32MiB") | {"count": 2})
    document["libvirt"]["ownership"] = True
    lab.up(document)
    lab.drain("r01")
    assert lab.audit()["moves"]["committed"] == 2
    wait_for(lambda: not anchors(lab))

    pid = lab.log("tiny-0002")[-1]["pid"]
    (ram,) = (block for block in processes.ram_blocks(pid) if len(block) == 32 << 20)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(ram[0x1FFFF])
        changed = memory.read(1)[0] ^ 1
        memory.seek(ram[0x1FFFF])
        memory.write(bytes([changed]))
    verdicts = qemu_guests.check_anew(lab.layout, lab.layout.load_scenario().guests)
    assert verdicts == {"tiny-0001": True, "tiny-0002": False}


def test_pages_arrive_while_the_destinations_qemu_is_starting(lab):
    document = cluster(linux("tiny", "tiny", "32MiB"))
    document["libvirt"]["ownership"] = True
    lab.up(document)
    with incoming_qemus_held(lab) as is_held:
        drain = lab.start_drain("r01")
        wait_for(is_held)
        wait_for(lambda: any(log.stat().st_size for log in lab.layout.hosts.glob("r02*/arrivals")))
    assert drain.wait(300) == 0
    report = lab.audit()
    assert (report["moves"]["aborted"], report["pages"]["resent"]) == (0, 0)


def test_a_move_that_is_aborted_while_qemu_is_slow_to_stop_the_guest_lets_it_run_on(lab):
    document = cluster(linux("tiny", "tiny", "32MiB"))
    document["libvirt"]["ownership"] = True
    lab.up(document)
    with drain_held(lab, "tiny-0001", "paused") as (drain, _, _):
        lab.gangway("cordon", "r02")
        time.sleep(4)  # the length of the fault
    lab.gangway("drains", "cancel")
    drain.wait(120)
    wait_for(lambda: not move_files(lab) and not anchors(lab))
    assert [copy.state for copy in Hosts(lab).copies("tiny-0001").values()] == ["running"]
