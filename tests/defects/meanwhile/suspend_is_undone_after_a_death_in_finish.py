"""The destination's daemon dies during Finish: libvirtd has done the work, but its reply is held on
the way. An administrator resumes the domain there, and it is later suspended on purpose. The next
daemon must leave it suspended. With `control`, the daemon is back before the suspend."""

import struct
import sys
import threading

import libvirt
from harness import wait_for
from relay import Relay
from small import B, B2, arriving_qemu, patient, run, soon
from test_domain_arrivals import start
from test_held_copies import resumes_on
from virt import has_no_job

FINISHED = struct.pack(">4I", 0x20008086, 1, 306, 1)  # how the reply to that call begins


def case(lab, fleet):
    has_finished, has_died = threading.Event(), threading.Event()
    for host in B, B2:
        Relay(lab, host, lambda data: FINISHED in data and (has_finished.set(), has_died.wait()))
    patient(lab, fleet)
    start(lab, fleet, "web")
    drain = lab.start_drain("r01")
    wait_for(has_finished.is_set)
    destination = arriving_qemu(lab, "web")[1]
    lab.command("strike", "kill", destination)
    has_died.set()
    domain = fleet.domain(destination, "web")
    wait_for(lambda: has_no_job(domain))
    domain.resume()
    wait_for(lambda: resumes_on(lab, "web", destination))
    used = domain.vcpus()[0][0][2]
    wait_for(lambda: domain.vcpus()[0][0][2] > used + 30e6)  # the length of its run is no excuse
    if "control" in sys.argv:
        lab.command("undo", "kill")
        drain.wait(200)
        lab.command("strike", "kill", destination)
    domain.suspend()
    lab.command("undo", "kill")
    drain.wait(200)
    runs = soon(lambda: domain.state()[0] == libvirt.VIR_DOMAIN_RUNNING, 2)
    return runs, f"its copies are {fleet.copies('web')}"


run(case)
