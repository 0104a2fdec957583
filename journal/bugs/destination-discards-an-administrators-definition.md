# A returning destination deletes a definition that `virsh migrate --offline` has brought
Cause: deleting. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** The domain was on no host, and no copy was kept.
**What caused it.** The loser of a move undefined whatever had the UUID.
**The fix.** Its move file has the stamp of the definition that the move made. If that has been replaced, the host keeps it, and waits for `vm settle`.
**The test.** `tests/defects/sight/returning_destination_deletes_the_only_definition.py`
