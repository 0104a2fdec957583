# A late copy of a request takes the turn to rejoin for good
Cause: store. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `b4e0a6b` first describes it.
**How it showed.** By reading. The next member to reboot would wait for ever for one that had long rejoined.
**What caused it.** The request for the turn is sent to several members, and a copy can land after the turn has been freed.
**The fix.** A supervisor that serves frees a turn in its name every 2 s. That costs one more transaction each time.
**The test.** `tests/integration/etcd/supervisor_test.cc::FreesATurnThatALateRequestTookInItsName`
