# A finished drain forgets which domains it left behind
Cause: answers. State: fixed.

**Found by.** An independent review of changed tests.
**How it showed.** A shut-off domain was undefined after its host's drain, whose report then no longer named it.
**What caused it.** The stored list was replaced by the fresh one that belongs to the answer "safe".
**The fix.** The report has the stored list as `left_inactive`, for old drains too. `inactive_domains` stays fresh, as the released API says and as [whoever switches a host off needs](later-answer-omits-a-new-definition.md).
**The test.** `tests/defects/answers/finished_drains_inactive_domains_change.py`
