"""A domain's base image keeps its data in another file, which differs at every destination. The dry
run must refuse the domain."""

# Open: only a move compares the content of data files and block devices.
# Breaks: H5 H9

from gangway_lab import linux
from small import A, drain, run, soon
from test_domain_disks import IMAGES, image, local, qcow2


def case(lab, fleet):
    fleet.configure(list(fleet.uris), "guests", allow=[str(lab.layout.guests), IMAGES])
    base, options = lab.layout.guests / "base.qcow2", f"data_file={IMAGES}/data,data_file_raw=on"
    create = "qemu-img", "create", "-f", "qcow2", "-o", options, str(base), "1M"
    local(lab, A).mkdir(parents=True, exist_ok=True)
    linux.tool(lab.layout.host(A).enter, *create)
    for host in fleet.uris:
        image(local(lab, host) / "data", "May" if host == A else "June", 1 << 20)
    fleet.start(A, "based", devices=qcow2(lab, "based", "-b", str(base), "-F", "qcow2"))
    fleet.wait_until_listed({"based": A})

    foretold, said = drain(lab, "r01", "--dry-run")
    if foretold != 0:
        assert "other content" in said, said
        return False, said
    lab.start_drain("r01")
    assert soon(lambda: "has other content" in fleet.log(A), 120)
    return True, "the dry run passed a domain whose move was refused"


run(case)
