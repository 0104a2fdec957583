# A roll's polls lock a distant client out
Cause: stalls. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** Each change by a client with a round trip of 1.1 s got 503.
**What caused it.** Every poll counted as a newer change.
**The fix.** Polls and dry runs do not count.
**The test.** `tests/defects/routes/roll_locks_a_distant_client_out.py`
