# A transient domain cannot be settled on the host that has its local disks
Cause: answers. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** The advised `vm settle --on` the destination was refused: "does not let it read …/base.raw". Only the command that loses data worked.
**What caused it.** The saved definition was checked against `guests.allow`. A move allows the files that it brings, and that had ended with the daemon.
**The fix.** Three things stood in the way, so an earlier try at the first alone changed nothing. A destination whose disks are marked as whole allows the files of its move again while it checks or defines the domain. The coordinator no longer asks for those files by their paths, a question that names no domain. And the disks have their names while the move awaits its keeper, if they were handed over, so that `--disk` can name them. That option is needed, as for any domain that is defined from the store's XML.
**What stays.** A whole copy that was never handed over keeps its hidden name, so `--accept-old-disks` cannot give a transient domain to that destination.
**The test.** `tests/e2e/test_last_copies.py::test_a_transient_domain_does_not_get_its_old_disks_back_unasked[True]`
