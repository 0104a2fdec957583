# A new leader leaves no room for a call that is stuck
Cause: cap. State: fixed.

**How it showed.** By reading.

**What caused it.** `Uplink::take_for_call` did not enter its grants among the holds that a leader hands on. So a host that was frozen with a call to the store in its socket could send it beside the next leader's whole cap: up to an eighth of the cap for each call.
The same leader also forgot such a call one second after it had lost the host.

**The fix.** A call's grants are held as a move's are, in both directions. A host tells each new leader how much its open calls still have from earlier ones, and tells it again as they end.
One limit for all hosts' calls would have been smaller, but nobody could declare it, so each change of leader would have left its room for 65 s.

**Tests.** `UplinkTest.NewLeaderLeavesRoomForAStuckCallUntilItsHostSaysThatItHasEnded`, `UplinkTest.RoomForASilentHostsCallOutlastsItsGrant`, `UplinkTest.CallGetsNothingThatTheLedgerHasNoLimitFor`.
