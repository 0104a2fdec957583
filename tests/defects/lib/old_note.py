"""Takes from a domain's note what 3253054 did not write."""

from small import A

EPOCH, NATIVE = bytes.fromhex("a01f01"), bytes.fromhex("a81f01")  # the fields 500 and 501, each 1


def make_note_old(lab, fleet, domain):
    """For a domain that has just been started on the first host. Returns the note's path."""
    fleet.wait_until_listed({domain.name(): A})
    note = lab.layout.host(A).libvirt / "etc/gangway" / domain.UUIDString()
    lab.command("strike", "kill", A)
    old, found, _ = note.read_bytes().rpartition(EPOCH + NATIVE)
    assert found, note.read_bytes().hex()
    note.write_bytes(old)
    lab.command("undo", "kill")
    return note
