# A transient domain cannot be settled on the host that has its local disks
Cause: answers. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** The advised `vm settle --on` the destination was refused: "does not let it read …/base.raw". Only the command that loses data worked.
**What caused it.** The saved definition was checked against `guests.allow`. A move allows the files that it brings, and that had ended with the daemon.
**The fix.** Three things stood in the way, so an earlier try at the first alone changed nothing. A destination whose disks are marked as whole allows the files of its move again while it checks or defines the domain. The coordinator no longer asks for those files by their paths, a question that names no domain. And the disks have their names while the move awaits its keeper, if they were handed over, so that `--disk` can name them. That option is needed, as for any domain that is defined from the store's XML.
**A second fix.** An end that does not own the disks keeps them hidden, and has no definition, so `--accept-old-disks` was refused there. That held for a source whose paused copy had gone too. Now the move's file shows that it has a copy, `vm list` names the command, and `--disk` may name a hidden disk.
We did not lend the names for the check. The copy [could then boot](transient-copy-boots-beside-its-owner.md), and the loan would race with the Settler. The disks get their names after the award.
**The test.** `tests/e2e/test_last_copies.py::test_a_transient_domain_does_not_get_its_old_disks_back_unasked[True]`, and `test_a_transient_domain_is_settled_on_a_hidden_whole_copy` beside it
