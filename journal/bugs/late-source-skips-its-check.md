# A source that is late never checks its paused copy
Cause: memory. State: fixed.

**Found by.** An independent review of the moves of `67402373`.
**How it showed.** `source_check` stayed `SKIPPED`, though the copy was still there when its daemon returned.
**What caused it.** The ledger drops the root when it commits without that check.
**The fix.** The source notes the root beside its copy, and checks before it ends the copy. The commit still does not wait for a silent source.
**The test.** `tests/defects/bytes/late_source_skips_its_check.py`
