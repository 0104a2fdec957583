# A source whose migration was archived is never safe again
Cause: stalls. State: fixed.

**Found by.** An independent review of `67402373` on a real cloud.
**How it showed.** Each drain said that it was still tidying up.
**What caused it.** A missing row was an error, which was retried for ever.
**The fix.** It means that the instance was deleted.
**The test.** `tests/defects/nova/returned_source_is_never_safe_again.py`
