# A daemon that returns overwrites newer firmware variables
Cause: boot. State: fixed.

**Found by.** A developer, who reproduced a suspicion from an independent review.
**How it showed.** A suspended domain arrived, and the daemon died just after Finish. The domain was resumed by hand, and its file of variables changed. The next daemon wrote the file as it had been at the move.
**What caused it.** The file was written after Finish, from when on others can resume the domain.
**The fix.** It is written just before Finish, which also follows the ledger's decision. No later daemon writes it.
**Its cost.** None.
**The test.** `tests/defects/boot/old_variables_overwrite_newer_ones.py`
