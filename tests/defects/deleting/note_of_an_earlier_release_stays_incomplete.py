"""A transient domain with a local disk has a note as 3253054 wrote it: with no epoch, and no word that it was taken up
here. The daemon must complete it. Without the epoch, a record from a backup would pass for a later one, and the domain
would be undefined. Without the other, its own host would refuse it after a loss of power.
"""

# Breaks: B4 C4 H4

from disk_jobs import disk_xml
from domains import xml
from small import A, image, run, soon, var_lib

LATER_FIELDS = bytes.fromhex("a01f01a81f01")  # 500: epoch 1; 501: native


def case(lab, fleet):
    image(var_lib(lab, A) / "libvirt/images/web.img")
    definition = xml("web", devices=disk_xml("/var/lib/libvirt/images/web.img"))
    uuid = fleet.connection(A).createXML(definition).UUIDString()
    fleet.wait_until_listed({"web": A})
    note = lab.layout.host(A).libvirt / "etc/gangway" / uuid
    lab.command("strike", "kill", A)
    assert LATER_FIELDS in note.read_bytes(), note.read_bytes().hex()
    note.write_bytes(note.read_bytes().replace(LATER_FIELDS, b""))
    lab.command("undo", "kill")
    is_complete = soon(lambda: LATER_FIELDS in note.read_bytes(), 120)
    return not is_complete, f"its note is {note.read_bytes().hex()}"


run(case)
