# A rack that the store needs is called safe if its hosts are being drained
Cause: safe. State: fixed.

**Found by.** The independent tester who made the fifth check of the promises.
**How it showed.** `gangway drain r01` is refused alone, since two control hosts stand there. During a drain of all of that rack's hosts it exited with 0, and the loss of the rack stopped the store.
**What caused it.** The request joined the open drain, and got the verdict on that drain's places. A control host's `rack` counts only for a drain that names the rack.
**The fix.** A request may join a drain only if that drain names each rack that the request names. Otherwise it is told to wait.
**The test.** `tests/defects/safe/rack_joins_a_drain_of_its_hosts.py`
