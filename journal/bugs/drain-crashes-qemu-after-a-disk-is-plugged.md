# A drain crashes QEMU after a disk or a CD is put into a suspended domain
Cause: meanwhile. State: fixed.

**How it showed.** QEMU 7.2 failed an assertion when it was to save a domain that had arrived suspended.
**What caused it.** A lock on the new file was taken as proof that all disks were active.
**The fix.** Only locks on the files that QEMU was started with count.
**The test.** `tests/e2e/test_domain_events.py::test_the_dry_run_and_the_doctor_name_the_domains_that_a_drain_refuses`
