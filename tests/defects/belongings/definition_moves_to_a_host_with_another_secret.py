"""A shut-off domain has an encrypted TPM. The other hosts have a secret of the same UUID, with another value, as when
each host draws its own. `--move-definitions` takes the domain there, undefines it at its source, and exits with 0. It
can then be started nowhere. With `empty`, their secrets have no value. With `control`, they have the source's."""

import sys
import time

import libvirt
from domains import TPM
from small import A, drain, run

SECRET = "5a1d0c52-0000-4000-8000-000000000008"


def case(lab, fleet):
    for host in fleet.uris:
        xml = f"<secret ephemeral='no' private='no'><uuid>{SECRET}</uuid></secret>"
        secret = fleet.connection(host).secretDefineXML(xml)
        if host == A or "control" in sys.argv:
            secret.setValue(b"key")
        elif "empty" not in sys.argv:
            secret.setValue(b"another key")
    encrypted = f"version='2.0'><encryption secret='{SECRET}'/></backend>"
    fleet.start(A, "db", devices=TPM.replace("version='2.0'/>", encrypted)).destroy()
    time.sleep(2)
    status, said = drain(lab, "r01", "--move-definitions")
    assert status in (0, 3), said
    (host,) = fleet.copies("db")
    try:
        fleet.domain(host, "db").create()
    except libvirt.libvirtError as error:
        return True, f"the drain exited with {status}, and db does not start on {host}: {error}"
    return False, f"the drain exited with {status}, and db starts on {host}"


run(case, tpms=True)
