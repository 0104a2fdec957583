# A repeated `vm settle` ends the guest that it would have resumed
Cause: deleting. State: fixed.

**Found by.** An independent review of `vm settle` and of the recovery from a lost host or store.
**How it showed.** After a restore, a domain that was paused at its source was settled there. A reader's lock delayed the resume. After 30 s the command failed and advised `--disk`, and that command ended the guest.
**What caused it.** The client repeats its request. `holds_only_copy()` needs a move that is unknown, and the first request has made it a decided one. So the second award marks the domain as shut off.
**The fix.** `holds_only_copy()` also heeds an earlier award that says so.
**The test.** `tests/defects/settle/repeated_settle_ends_the_guest_that_it_would_resume.py`
