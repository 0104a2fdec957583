"""A running domain has <nvram template='//dev/urandom'>. The destination must refuse it, since libvirt
copies a template without end. The script ends that libvirtd once the copy has 256 MiB.
With `control`, the template is spelled '/dev/urandom'."""


import os

from guards_lab import IS_CONTROL, NVRAM, boot_once, on, with_named_variables

import contextlib
import signal

from domains import xml
from harness import wait_for
from small import A, B, run, start_drain
from virt import libvirtd_of

TOO_MUCH = 256 << 20


def case(lab, fleet):
    uuid = "<uuid>11111111-2222-3333-4444-555555555555</uuid>"
    definition = with_named_variables(xml("web", uuid), "web_VARS.fd")
    boot_once(fleet.connection(A).defineXML(definition))
    template = "/dev/urandom" if IS_CONTROL else "//dev/urandom"
    fleet.connection(A).defineXML(
        definition.replace("/usr/share/OVMF/OVMF_VARS_4M.fd", template)
    ).create()
    fleet.wait_until_listed({"web": A})

    def written():
        with contextlib.suppress(FileNotFoundError):
            return sum(file.stat().st_size for file in on(lab, B, NVRAM).iterdir())
        return 0

    drain = start_drain(lab, "r01")
    wait_for(lambda: written() > TOO_MUCH or drain.poll() is not None, 150)
    size = written()
    os.kill(libvirtd_of(lab, B), signal.SIGKILL)
    print(*(lab.folder / "drain.txt").read_text().splitlines()[-2:])
    return size > TOO_MUCH, f"the destination has written {size >> 20} MiB of firmware variables"


run(case, hosts=(1, 1), system_disk=True)
