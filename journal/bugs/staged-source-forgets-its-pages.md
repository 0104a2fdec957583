# A staged source that its drain leaves out forgets what it has sent
Cause: resends. State: fixed.

**Found by.** An independent tester.
**How it showed.** A destination lost its disk. A drain of over five minutes then counted too few resends, and called that exact.
**What caused it.** The source took a gang that its rack was no longer told of for closed.
**The fix.** It forgets a gang only once the ledger says that it has closed.
**The test.** `tests/defects/resends/staged_source_that_a_drain_leaves_out_forgets_its_pages.py`
