# A lower cap is acknowledged, and the grants of the old cap then pass it
Cause: cap. State: fixed.

**Found by.** [An independent review of the record of `afc02fca`](../record-before-the-last-fixes.md).
**How it showed.** With no fault, a cap of 20 Gbps was lowered to 20 Mbps. A second that began after the reply carried up to 8 times the new cap, and 15 times if a receiver was frozen.
**What caused it.** The reply waited until each leader knew the cap. A leader then grants nothing more, but the bytes that it has granted already still cross.
**The fix.** A leader reports whether its undelivered grants exceed one second of its cap, in either direction. The reply waits until they fit, and until a new leader's hosts have joined.
From then on the budget's own rule keeps every second within the cap. The coordinator also counts a higher cap from the moment at which it sends that, since the leader's reply may be lost.
**Other options.** A fixed wait does not cover a frozen receiver. Taking grants back needs a message to every sender, and cannot stop the bytes that are in its socket.
**What it costs.** A reply that lowers the cap of a fast drain waits for one more report of the leader, or several. From 20 Gbps to 20 Mbps it took 0.32 to 0.45 s in five turns, and no later second had over 19 Mbit. In 16 more, 12 of them with a host frozen for up to 2 s, it took 0.3 to 2.6 s, with the same result. A cap that is raised waits for nothing more. A leader of an older release reports no excess, and is treated as before.
**What is left.** The reply does not wait for the bytes of a sender that its leader has lost. Those may cross for 65 s, if its daemon is frozen and its path is blocked and then mends.
The leader leaves room for them, but for at most half of the new cap. Waiting would hold up `set-cap` for 65 s after a host has failed. This was found by reading, and has no test.
**The test.** The simulator's case `LoweredCap`, and `PlacesTest.OnlyALoweredCapWaitsForEarlierGrants`
