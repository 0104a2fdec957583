# A flood keeps a daemon that is short of memory in its rack
Cause: hostile. State: partly fixed.

**How it showed.** A daemon that had been over its `daemon_memory` for seconds called itself fit again as soon as a host had sent it a large message. Such a daemon [stalls its rack](host-short-of-memory-closes-its-rack.md).
**What caused it.** Every flood excused the daemon for 30 s, so that [a flood cannot push it out](flood-pushes-a-host-out-of-its-rack.md).
**The fix.** A flood excuses no daemon that was short of memory for 3 s before it began.
**What is left.** A daemon whose own needs pass the limit *during* a flood stays until 30 s after that has ended. It cannot tell whose the memory is. Its log names the host, and revoking that ends it.
**The test.** `Connections.AFloodExcusesNoDaemonThatWasShortOfMemoryBefore`. For what is left, `tests/defects/hostile/flood_keeps_a_daemon_in_its_rack.py`.
