# `vm settle` takes an unreadable record for a move that the store has forgotten
Cause: answers. State: fixed.

**Found by.** The simulator, with administrators and unreadable records.
**How it showed.** The record of an uncommitted move was unreadable, and `vm settle` wrote a verdict for that move. Once repaired, the record stayed beside the verdict, and the domain could never move again.
**What caused it.** An unreadable record counted as absent, so the hosts' move files looked unknown.
**The fix.** The command, also with `--all`, refuses while a guest's or a move's record that may be about the domain is unreadable. Its transaction expects the guest's record to be unchanged.
**The test.** `DomainsTest.SettleTakesNoUnreadableRecordForAForgottenMove`
