# A pause that goes on at the destination is reported as a short one
Cause: arrival. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The destination's daemon died, or could not hear the store, just after the handover. A pause of 31 s was reported as 0.4 s, and the move committed while the only copy was paused.
**What caused it.** The source measured the pause until it learnt the outcome, and the destination never reported its resume.
**The fix.** The destination reports how long it held the guest, and the ledger lengthens the pause by that. A domain's move does not commit before that report, which costs one transaction; `vm list` says `arriving` if it is late.
An emulated guest's move waits too, unless the guest is lost there. Its report is part of the one about its image, so it costs no transaction; but a drain now waits for a destination's daemon that dies before it.
The report also gives the store's share of each pause.
**The test.** `tests/unit/ledger/uncommitted_test.cc::TheCommitAndThePauseWaitForTheDestinationsReport`. `tests/e2e/test_held_copies.py::test_an_emulated_guests_pause_is_reported_whole_though_its_destination_dies_in_it`.
