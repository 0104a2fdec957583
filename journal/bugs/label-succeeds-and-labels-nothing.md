# `vm label --isolated` succeeds and labels nothing
Cause: answers. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** The domain had just left its host by `virsh migrate`. The command exited with 0 and logged an event.

**What caused it.** The old host answered "done" for a domain that it no longer had, and the coordinator believed it.

**The fix.** The command succeeds, and the event is written, only when the record shows the labels. Otherwise it fails after 30 s.

**The test.** `tests/defects/answers/label_acknowledged_but_not_applied.py`
