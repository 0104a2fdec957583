# A recovery begins with a member that has just been revoked, and never ends
Cause: store. State: fixed.

**Found by.** An independent review of the tests that fail by chance.
**How it showed.** `Supervisor.ARevokedMemberIsCutOffUntilItHasANewCertificate` hung in 1 of 120 crowded runs.
**What caused it.** A revoked member's connections last for up to 2 s. It answered over one, while another member was restarting. The leader halted the others, and could then reach it no more.
**The fix.** A supervisor whose certificate no longer counts is taken for silent, and its orders to halt are refused. A member that is about to start by itself [counts as running](recovery-halts-members-that-could-elect.md).
**The test.** `Supervisor.ARevokedMemberDoesNotCountWhileItsConnectionLasts`. The refusal of its orders has no test, since the closing of its connection cannot be held back.
