# A flood keeps a daemon that is short of memory in its rack
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `1717d68` first describes it.
**How it showed.** A daemon that had been over its `daemon_memory` for seconds called itself fit again as soon as a host had sent it a large message. Such a daemon [stalls its rack](host-short-of-memory-closes-its-rack.md).
**What caused it.** Every flood excused the daemon for 30 s, so that [a flood cannot push it out](flood-pushes-a-host-out-of-its-rack.md).
**The fix.** A flood excuses no daemon that was short of memory for 3 s before it began.
A daemon whose own needs passed the limit *during* a flood still stayed, since it could not tell whose the memory was. So it now admits no flooder again while it is over the limit.
Once the flood's last call has ended, or after 30 s, the memory that is left is its own.
**The cost.** An honest host whose messages held an eighth of the limit is refused too, while the daemon is over it. It was disconnected at its first message before.
**The test.** `Connections.AFloodExcusesNoDaemonThatWasShortOfMemoryBefore`, and `tests/defects/hostile/flood_keeps_a_daemon_in_its_rack.py`.
