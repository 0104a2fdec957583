# Idle connections to a host that has lost power are kept
Cause: stalls. State: fixed.

**Found by.** An independent review.
**How it showed.** The first call on each failed, even hours after that host had returned.
**What caused it.** Only the accepting end had keepalives, and those began after two hours.
**The fix.** Both ends probe after two to four idle minutes. A call within that time of a reboot can still fail once. More probes would take room that no grant covers.
**The test.** `Connections.TheKernelProbesBothEndsWithinMinutes`
