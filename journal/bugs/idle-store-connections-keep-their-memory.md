# Idle connections to the store are never closed
Cause: answers. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** The control daemons grew by up to 8 MB after bursts of calls.

**What caused it.** Each burst opened connections, and all were kept.

**The fix.** All but two for each member are closed after an idle minute.

**The test.** `tests/defects/answers/idle_store_connections_keep_their_memory.py`
