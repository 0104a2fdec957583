# `vm move` calls a guest "not moved" if it is stopped after its move
Cause: answers. State: open.

**Found by.** `tests/nova/operations.py`, in two runs of two.
**How it showed.** The command printed "Moved 8 of 8 guests", called four of them "not moved", and exited with 3. Their owners had stopped them before it ended.
**What caused it.** `gone_guests()` looks only at which guests run now, and not at the moves that the drain has committed.
**What was tried.** Nothing yet.
**The test.** None yet.
