"""A holder's disk dies while its daemon lives on. Two healthy hosts of the rack have room."""

import time

from common import ask, lab_up
from harness import scenario, vms, wait_for
from storage_lab import drain, fail_disk, main, tail, within

GUEST = "web-0001"


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 4))) as lab:
        drain(lab, "r01")
        vm = lambda: lab.vms()[GUEST]
        owner = vm()["host"]
        other = lambda: next(host for host in vm()["image_hosts"] if host != owner)
        rebuilt_without = lambda host: len(h := vm()["image_hosts"]) == 2 and host not in h

        first, began = other(), time.monotonic()
        lab.command("strike", "power-loss", first)
        assert within(120, lambda: rebuilt_without(first)), "the control failed"
        print(
            f"control: {first} lost power; two replicas again after {time.monotonic() - began:.0f} s"
        )
        lab.command("undo")
        wait_for(lambda: all(host["live"] for host in ask(lab, "status")["hosts"]))

        victim = other()
        fail_disk(lab.hosts()[victim]["data_dir"])
        print(f"the disk of {victim} now answers EIO; the replicas were on {vm()['image_hosts']}")
        if within(120, lambda: rebuilt_without(victim)):
            return False, f"the replica was rebuilt: {vm()['image_hosts']}"
        print("120 s later the replicas are on", vm()["image_hosts"], ask(lab, "status")["images"])
        tail(lab.hosts()[victim]["log"], 2)

        lab.command("strike", "wipe", owner)
        lab.command("undo")
        within(120, lambda: vm()["state"] == "failed")
        print(
            f"then {owner} loses its disk: the guest is {vm()['state']}: {vm().get('last_error')}"
        )
        return True, "the lost replica stays assigned to the dead disk, and is never made again"


main(case)
