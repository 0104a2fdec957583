# A frozen daemon's bytes outlast the room that is left for them
Cause: cap. State: fixed.

**Found by.** An independent review of the design.
**How it showed.** By reading; it was a limit of `docs/cap.md`.
**What caused it.** A leader left room for a lost sender until its grants expired. A frozen daemon closes no connection then, and its receiver waits for up to 60 s.
**The fix.** Both leaders leave room for a silent sender's bytes until its receiver must have given up. A host that loses power costs the same: what it held, for a minute. A later leader does not inherit that room. `TCP_USER_TIMEOUT` was not used: it counts from a retransmission, not from a grant, so it could close a healthy connection on a crowded link.
**The test.** `UplinkTest.RoomForASilentSendersBytesOutlastsTheirGrant`
