"""An arriving domain is given the file of variables of a shut-off `<os firmware='efi'>` neighbour.

`web` was renamed to `web-old`, which keeps web_VARS.fd. A new `web` is shut off at the destination.
On libvirt 9.0 its definition has no <nvram>. In the control it names the same file in an <nvram>.
"""

from field_lab import (
    CONTROL,
    DESTINATION,
    SOURCE,
    add_variable,
    has_variable,
    move,
    run,
    use_libvirt_9,
    variables_on,
    virsh,
    wait_until_settled,
    with_uefi,
)
from domains import Fleet, xml

use_libvirt_9()


def install(fleet, host, definition, entry):
    domain = fleet.connection(host).defineXML(definition)
    domain.createWithFlags(1)  # paused; libvirt makes the file of variables
    domain.destroy()
    add_variable(variables_on(fleet.lab, host, "web"), entry)
    return domain


def case(lab):
    fleet = Fleet(lab)
    old = with_uefi(xml("web"), "web").replace(">32<", ">128<")
    install(fleet, SOURCE, old, "EntryOfTheOld").rename("web-old")
    fleet.domain(SOURCE, "web-old").create()
    new = with_uefi(xml("web"), "web" if CONTROL else None)
    install(fleet, DESTINATION, new, "EntryOfTheNew")

    status, said = move(lab, "web-old")
    print(said)
    assert status in (0, 3), said
    wait_until_settled(lab)
    file = variables_on(lab, DESTINATION, "web")
    if has_variable(file, "EntryOfTheNew") and not has_variable(file, "EntryOfTheOld"):
        return True, f"web kept its variables; the move exited with {status}"
    print("virsh start web:", *virsh(lab, DESTINATION, "start", "web", "--paused"))
    return False, f"the move exited with {status}, and web's file now has web-old's variables"


run(case)
