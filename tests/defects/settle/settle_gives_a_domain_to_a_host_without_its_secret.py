"""`vm settle` gives a domain to a host that cannot start it, and then refuses the host that can.

The domain has a LUKS disk, and its source is lost in the pause. The administrator names a third host, which
lacks the secret. Of a move's needs, `vm settle` checks only the storage. In the control that host has it.
"""

import subprocess

import libvirt

from faults_lab import Bug, CONTROL, SOURCE, attempt, drain_held, run, watch
from domains import Fleet, disk
from harness import wait_for
from virt import move_files

END, THIRD = "r02-h01", "r02-h02"
SECRET = "0a81f5b2-8403-4b23-98d6-21ccc2f80d6f"
LUKS = f"<encryption format='luks'><secret type='passphrase' uuid='{SECRET}'/></encryption></disk>"


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "db")
    image = lab.layout.guests / "db.luks"
    key = [
        "--object",
        "secret,id=key,data=sesame",
        "-o",
        "key-secret=key,iter-time=10,hash-alg=sha512",
    ]
    create = ["qemu-img", "create", "-qf", "luks", *key, image, "1M"]
    wait_for(lambda: subprocess.run(create).returncode == 0, 60)  # it may fail to time its hash
    for host in [SOURCE, END, *[THIRD] * CONTROL]:
        text = f"<secret><uuid>{SECRET}</uuid><usage type='volume'><volume>{image}</volume></usage>"
        fleet.connection(host).secretDefineXML(text + "</secret>").setValue(b"sesame")
    fleet.start(SOURCE, "db", devices=disk(image).replace("</disk>", LUKS))
    fleet.wait_until_listed({"db": SOURCE})
    lab.gangway("cordon", THIRD)
    with drain_held(lab, "db", "paused") as (drain, _):
        fleet.cut_power(SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE})
    lab.gangway("uncordon", THIRD)

    settle = lambda host: attempt(lab, "vm", "settle", "db", "--on", host, "--disk", f"vda={image}")
    status, said = settle(THIRD)
    if status != 0:
        assert "secret" in said, "refused for another reason"
        return "`vm settle` refuses a host without the secret"
    try:
        fleet.domain(THIRD, "db").create()
    except libvirt.libvirtError as error:
        raise Bug(f"`virsh start` says: {error}. On {END}, `vm settle` now says: {settle(END)[1]}")
    return f"db starts on {THIRD}"


run(case)
