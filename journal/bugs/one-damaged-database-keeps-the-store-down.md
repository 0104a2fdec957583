# One damaged database keeps the store down
Cause: store. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** After a blackout, the member with the longest log could not start. It was tried twice a second for ever.
**What caused it.** The plan went only by the logs.
**The fix.** A member whose etcd has died three times counts as a lost disk for a minute, unless its disk is full, or [its files look whole and are needed](dying-etcd-lets-an-old-disk-undo-a-write.md). The others are then a majority.
**The test.** `tests/defects/store/one_damaged_database_keeps_the_store_down.py`
