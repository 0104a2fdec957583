"""An administrator whose own authority writes "José" as a BMPString acts without a name.

The daemon takes the raw bytes of the CN, up to the first zero. So the events say that nobody did it.
As a T61String the same name is no UTF-8, and his drain is refused: its record "would be unreadable".
With `control`, the name is a UTF8String.
"""


from loopback_site import AUTHORITY, BOTH_ENDS, OwnAuthority, run
from restore_lab import Bug, IS_CONTROL


def case(site):
    own = OwnAuthority(site.pki)
    own.issue("control-ca", "/CN=Control", "ca", AUTHORITY)
    address = f"subjectAltName=IP:{site.ip('c1')}"
    own.issue("c1", "/OU=control/CN=c1", "control-ca", BOTH_ENDS, address, chain=["control-ca"])
    mask = "utf8only" if IS_CONTROL else "pkix"
    (site.pki / "mask.cnf").write_text(f"[req]\nstring_mask={mask}\ndistinguished_name=d\n[d]\n")
    own.issue("ada", "/OU=admin/CN=José", "ca", BOTH_ENDS, config="mask.cnf")
    (site.pki / "revoked.pem").write_text(own.list_of("ca"))
    site.start_controls("c1")
    assert site.gangway("group", "set", "db", "--separate-hosts").returncode == 0
    if "José" not in site.show("events").stdout:
        raise Bug("the event does not say who changed the group")
    return "the event names José"


run(case)
