# After an upgrade, a backup of the store undefines a domain's only definition
Cause: deleting. State: fixed.

**Found by.** An independent review of the clients and the operator's tools.
**How it showed.** A domain was drained under 3253054, and the cluster was upgraded. An older backup was accepted, and the documented steps for an unmanaged domain undefined it. With one step left out, the running guest was destroyed.
**What caused it.** That release's notes have no epoch, so any record passed for a later one. A note was not written again until its domain moved or restarted.
**The fix.** A host that finds such a note of a domain that it owns and runs adds the record's epoch. So a backup must not be restored before each host has run with the real store once.
**The test.** `tests/defects/deleting/note_of_an_earlier_release_stays_incomplete.py`. The tester's case needs that release's programs. It showed the defect without the fix, and not with it. It had to wait 4 s before the upgrade, since a source saves its epochs a second late.
**Later.** `note_of_an_earlier_release_stays_incomplete.py` was deleted with the feature that it tested.
