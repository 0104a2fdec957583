# A pause that goes on at the destination is reported as a short one
Cause: arrival. State: partly fixed.

**How it showed.** The destination's daemon died, or could not hear the store, just after the handover. A pause of 31 s was reported as 0.4 s, and the move committed while the only copy was paused.
**What caused it.** The source measured the pause until it learnt the outcome, and the destination never reported its resume.
**The fix.** The destination reports how long it held the guest, and the ledger lengthens the pause by that. A domain's move does not commit before that report, which costs one transaction; `vm list` says `arriving` if it is late.
An emulated guest's move still commits without it, so its pause is too short in the report if its destination's daemon dies in it.
**The test.** `tests/unit/ledger/uncommitted_test.cc::TheCommitAndThePauseWaitForTheDestinationsReport`. For what is left: `tests/defects/arrival/emulated_guests_long_pause_is_reported_as_short.py`.
