"""A domain has a note as 3253054 wrote it, with no epoch. The daemon must add that. Without it, a record from a backup
would pass for a later one, and the domain would be undefined. The note must not come to say that the domain is native:
that release did not note whose XML it was.
"""

# Breaks: B4

from old_note import EPOCH, NATIVE, make_note_old
from small import A, run, soon


def case(lab, fleet):
    note = make_note_old(lab, fleet, fleet.start(A, "web"))
    has_epoch = soon(lambda: EPOCH in note.read_bytes(), 120)
    return (
        not has_epoch or EPOCH + NATIVE in note.read_bytes(),
        f"its note is {note.read_bytes().hex()}",
    )


run(case)
