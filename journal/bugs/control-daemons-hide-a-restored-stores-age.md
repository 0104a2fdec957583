# Running control daemons hide a restored store's age
Cause: doubled. State: fixed.

**Found by.** An independent review of the store.
**How it showed.** A member's database that lacked a handover was restored. No host disputed it, the source resumed its old copy, and the real guest was destroyed.
**What caused it.** A write expected only its era, which the backup had too. Waiting writes so carried the revision past the hosts' marks.
**The fix.** Each write is on condition that the store has reached what its writer has seen, and a new era follows every silence. See [the decision](../restored-store.md).
**The test.** `tests/integration/ledger/lineage_test.cc`, `tests/defects/store/running_control_daemons_hide_a_restored_stores_age.py`
