# A domain cannot be fully throttled on a busy host
Cause: stalls. State: fixed.

**Found by.** A test that failed by chance.
**How it showed.** At a load of 150, `test_a_domain_that_writes_faster_than_the_cap_is_slowed_and_moved` timed out. Its moves were aborted with "even when fully throttled".
**What caused it.** The tracer lets the guest run for 0.1 ms in every 10. QEMU is in another group of the scheduler, where the tracer's niceness does not count, and kept its core for its whole slice. A process that should have run for 1% of the time ran for 11 to 13%, beside two busy processes for each core.
**The fix.** The tracer takes the lowest real-time priority. That process then ran for 1.1%. Where the kernel refuses the priority, the throttle is as it was.
**The test.** `Throttling.TakesItsCoreFromAGuestInAnyGroup`
