# A lost source's accepted migration later unplugs the evacuated guest
Cause: deleting. State: fixed.

**Found by.** An independent review of `67402373` on a real cloud.
**How it showed.** The source returned, took the old order from its queue, and had the guest's host prepared again.
**What caused it.** The status `accepted` was never ended, and a preparation unplugged whatever was there.
**The fix.** The repair ends it. A source ignores an ended migration, and an instance's own host refuses to prepare or to roll back.
**The test.** `tests/defects/nova/lost_source_leaves_an_accepted_migration.py`
