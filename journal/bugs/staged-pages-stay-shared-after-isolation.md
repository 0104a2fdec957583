# Staged pages stay shared after their tenant is isolated
Cause: hostile. State: fixed.

**Found by.** An independent review of the guards of `67402373`.
**How it showed.** Another tenant's guest found about 1,095 of its pages in the rack.
**What caused it.** The pages that were staged for everybody stay in the index.
**The fix.** Each host stores [whose its staged pages are](../staged-owners.md). It erases those that only a newly isolated guest has.
**The test.** `tests/defects/guards/staged_pages_stay_shared_after_isolation.py`, and `Staging.ErasesThePagesThatOnlyAWithdrawnGuestHas`
