# A drain crashes QEMU after a disk or a CD is put into a suspended domain
Cause: meanwhile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** QEMU 7.2 failed an assertion when it was to save a domain that had arrived suspended.
**What caused it.** A lock on the new file was taken as proof that all disks were active.
**The fix.** Only locks on the files that QEMU was started with count.
**The test.** `tests/e2e/test_domain_events.py::test_the_dry_run_and_the_doctor_name_the_domains_that_a_drain_refuses`
