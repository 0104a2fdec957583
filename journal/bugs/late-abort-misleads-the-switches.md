# After a late abort, switches send a guest's traffic to the wrong host
Cause: arrival. State: fixed.

**Found by.** A developer; who was not recorded.
**How it showed.** It was only read. A silent guest would get no traffic until it next transmitted.
**What caused it.** A destination's QEMU announces the guest's MAC addresses once it has loaded the state. Nothing took that back.
**The fix.** The source's QEMU announces them whenever a pause ends at the source, for longer than a destination does.
**The test.** `tests/e2e/test_domain_jobs.py::test_a_guest_is_announced_at_its_source_after_a_late_abort`
