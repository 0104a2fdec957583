# One destination's hung disk stops a whole drain
Cause: vault. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** Moves to that host stood still, and those that it mirrored never committed, though three other hosts had room.
**What caused it.** Nothing limited the wait for a write or a sync.
**The fix.** A disk has failed while one call has taken over 10 s, and nobody waits for that call any more. A disk that has finished so slow a call
gets twice as long afterwards. The vault has threads of its own. A stall of over 10 s now aborts the moves to that host.
**The test.** `tests/defects/vault/one_hung_disk_stops_the_drain.py`, and the simulator
