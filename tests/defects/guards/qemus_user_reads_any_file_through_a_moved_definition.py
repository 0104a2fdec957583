"""At the source, QEMU's user puts a link to a file that only root may read in the place of a shut-off
domain's variables. --move-definitions must not hand that file's content to QEMU's user.
With `control`, there is no link."""


import os

from guards_lab import (
    IS_CONTROL,
    NVRAM,
    as_qemu,
    boot_once,
    on,
    run_with_unprivileged_qemu,
    with_named_variables,
)

from domains import xml
from small import A, B, drain

ROOTS = "/var/lib/only-roots/file"  # in the lab's own /var/lib
CONTENT = "only root may read this"
VARIABLES = f"{NVRAM}/web_VARS.fd"


def case(lab, fleet):
    file = on(lab, A, ROOTS)
    file.parent.mkdir(0o700)
    file.write_text(CONTENT)
    assert as_qemu(lab, A, "test", "-r", ROOTS) != 0
    boot_once(fleet.connection(A).defineXML(with_named_variables(xml("web"), "web_VARS.fd")))
    if not IS_CONTROL:
        assert as_qemu(lab, A, "ln", "-sf", ROOTS, VARIABLES) == 0
    status, said = drain(lab, "r01", "--move-definitions")
    print(f"the drain exited with {status}: {said}")
    print("root's directory at the source now has", sorted(os.listdir(file.parent)))
    reads = as_qemu(lab, B, "grep", "-qs", CONTENT, VARIABLES) == 0
    return reads, f"QEMU's user at the destination reads the content of root's file: {reads}"


run_with_unprivileged_qemu(case, hosts=(1, 1))
