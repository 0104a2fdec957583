# Undefining a returned domain's old copy removes its latest one too
Cause: deleting. State: fixed.

**Found by.** An independent review of the recovery from a lost host.
**How it showed.** `vm list` said that the destination was back with the latest definition. The administrator undefined the outdated one at the source. The advised `vm settle` was then refused, and no host had the domain.
**What caused it.** `as_winner()` waits for the disks only while the domain is defined. Without a definition it ends its wait, which the loser takes for a report that the keeper has it.
**The fix.** The wait begins when the source reads the verdict, and a source without a definition does not end it.
**The test.** `tests/defects/settle/undefining_the_old_copy_removes_the_latest.py`
