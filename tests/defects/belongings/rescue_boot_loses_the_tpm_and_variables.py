"""Only the running XML decides whether a TPM and firmware variables are moved.

The domain is defined with both, and has used them. It is booted once from other XML, with
`virsh create`, as for a rescue. Its next ordinary boot has a new TPM and blank variables.
In the control that other XML has both too.
"""

from field_lab import (
    CONTROL,
    SOURCE,
    add_variable,
    has_variable,
    move,
    run,
    variables_on,
    wait_until_settled,
    with_uefi,
)
from domains import Fleet, xml


def case(lab):
    from domains import TPM

    fleet = Fleet(lab, tpms=True)
    whole = lambda more: with_uefi(xml("web", more, TPM), "web").replace(">32<", ">128<")
    domain = fleet.connection(SOURCE).defineXML(whole(""))
    domain.createWithFlags(1)  # paused; libvirt makes the TPM and the file of variables
    domain.destroy()
    add_variable(variables_on(lab, SOURCE, "web"), "OwnBootEntry")
    certificate = fleet.tpm_certificate(SOURCE, "web")
    own = f"<uuid>{domain.UUIDString()}</uuid>"
    fleet.connection(SOURCE).createXML(whole(own) if CONTROL else xml("web", own))

    status, said = move(lab, "web")
    print(said)
    assert status in (0, 3), said
    wait_until_settled(lab)
    (host,) = fleet.copies("web")
    fleet.domain(host, "web").destroy()
    fleet.domain(host, "web").createWithFlags(1)
    has_tpm = fleet.tpm_certificate(host, "web") == certificate
    has_entry = has_variable(variables_on(lab, host, "web"), "OwnBootEntry")
    return has_tpm and has_entry, (
        f"the move exited with {status}; on {host} it boots with "
        f"{'its own' if has_tpm else 'a new'} TPM and {'its own' if has_entry else 'blank'} variables"
    )


run(case)
