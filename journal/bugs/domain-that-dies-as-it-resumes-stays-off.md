# A domain whose QEMU dies as it resumes stays off, with no event
Cause: arrival. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The move left the domain shut off, and the drain exited with 0. The documents said that it is rebooted.
**What caused it.** The destination took it for a domain that somebody had stopped.
**The fix.** A domain that was told to run, and was never seen to, is reported as lost by its move, and is rebooted there with an event. One that dies after it was seen to run is treated as any other whose QEMU ends.
**The test.** `tests/e2e/test_domain_arrivals.py::test_a_domain_that_dies_as_it_resumes_is_rebooted`
