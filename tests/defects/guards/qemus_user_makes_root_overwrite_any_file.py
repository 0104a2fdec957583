"""libvirt gives the directory of firmware variables to QEMU's user. At the destination, that user makes a
link NAME_VARS.fd.new to a file that only root may write. --move-definitions must not write through it.
With `control`, there is no link."""


from guards_lab import (
    IS_CONTROL,
    NVRAM,
    as_qemu,
    boot_once,
    on,
    run_with_unprivileged_qemu,
    stamp,
    with_named_variables,
)

from domains import xml
from small import A, B, drain

ROOTS = "/var/lib/only-roots/file"  # in the lab's own /var/lib
CONTENT = b"only root may write this\n"


def case(lab, fleet):
    file = on(lab, B, ROOTS)
    file.parent.mkdir(0o700)
    file.write_bytes(CONTENT)
    assert as_qemu(lab, B, "test", "-w", ROOTS) != 0
    boot_once(fleet.connection(A).defineXML(with_named_variables(xml("web"), "web_VARS.fd")))
    stamp(on(lab, A, f"{NVRAM}/web_VARS.fd"), b"\na line that the guest chose\n")
    if not IS_CONTROL:
        assert as_qemu(lab, B, "ln", "-s", ROOTS, f"{NVRAM}/web_VARS.fd.new") == 0
    status, said = drain(lab, "r01", "--move-definitions")
    print(f"the drain exited with {status}: {said}")
    now = file.read_bytes()
    chosen = b"\na line that the guest chose\n" in now
    return (
        now != CONTENT,
        f"root's file has {len(now)} bytes, of {len(CONTENT)}; with the guest's line: {chosen}",
    )


run_with_unprivileged_qemu(case, hosts=(1, 1))
