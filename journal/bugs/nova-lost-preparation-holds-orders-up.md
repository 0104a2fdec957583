# A port's attachment times out behind a preparation that its destination has lost
Cause: stalls. State: fixed.

**Found by.** `tests/nova/operations.py`, in one of two runs of its case `preparing-nova-compute-dest`.
**How it showed.** The API answered 500 after a minute, and the port was attached all the same. In the other run it answered 200 after 60.5 s.
**What caused it.** The order waited for the move, and the source waited a minute for a nova-compute that had long restarted. The API's own call has the same timeout.
**The fix.** A destination that starts tells the sources of its open preparations, and refuses those that are still in its queue. A destination that stays down still costs the minute, as the manual says.
To let the attachment pass during a preparation would be wrong: the rollback restores the instance's earlier allocation, without the share of a port that needs one.
**The test.** That case, and two of `tests/nova/recovery_cases.py`.
