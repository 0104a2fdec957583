# `stage` exits with 0 although a guest's pages were erased
Cause: answers. State: fixed.

**Found by.** An independent review of the data path of `67402373`.
**How it showed.** A destination's disk filled after a pass. The command said that all were staged, and the drain sent that guest again.
**What caused it.** A round ends without asking the destinations what they still have.
**The fix.** The coordinator [asks them](../staged-owners.md) after the last pass, after a restart, and every 30 s. The web page now shows how many guests are staged, too.
**The test.** `tests/defects/answers/stage_exits_0_although_a_guests_pages_were_erased.py`, and `StagingTest.AGuestIsNotStagedOnceItsHostHasLostItsPages`
