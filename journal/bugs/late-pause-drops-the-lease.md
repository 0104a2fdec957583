# A guest runs without its lease after a cancelled pause
Cause: doubled. State: fixed.

**Found by.** An independent review of an operator's work with real domains, on 0.2.0. A search for the same mistake found the rest.
**How it showed.** With virtlockd, another host could start a second copy of a guest whose pause had been cancelled.
**What caused it.** libvirt gives up a domain's leases at each stop, and takes them only in its own resume. QEMU had resumed the guest by itself.
**The fix.** [The move no longer runs Perform](../no-stream.md), so libvirt ends each pause. Three other places let QEMU resume a guest. Each now [has libvirt stop and resume it](../who-resumes.md#leases) once more:

- A new daemon saves an arrival's devices, to see whether it has run, just as its owner resumes it.
- A new daemon closes the latch just then.
- A guest goes to sleep just as libvirt suspends it. It would wake without its leases, so it is woken at once.

**Its cost.** One more stop of some milliseconds, in those three cases.
**The test.** `tests/e2e/test_domain_stops.py` runs virtlockd. `test_an_arrival_that_its_owner_resumes_keeps_its_lease` failed without the first. The other two races were only read; `JobHistory.NoGuestSleepsOnWithoutItsLeases` has the last one's decision.
