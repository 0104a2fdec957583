# A store that has reached its quota takes no writes until an administrator clears its alarm
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `d3dbad8` first describes it.
**How it showed.** After etcd had raised `NOSPACE`, every change failed for good, even with the history that had filled it no longer needed.
**What caused it.** Nothing compacted the history, shrank the members or cleared the alarm.
**The fix.** Each supervisor does all three when it sees the alarm. The control hosts may then load the store again, since its history has gone. It does not help if the records themselves take 8 GiB.
**The test.** `Supervisor.MakesRoomInAStoreThatHasReachedItsQuota`, which raises the alarm by etcd's API
