# After a drain, a domain cannot be started again
Cause: arrival. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** Its persistent definition had a local disk that the running domain lacked. The drain moved it, and said "safe".
**What caused it.** Needs came only from the live XML.
**The fix.** They come from both, as far as the source meets them itself.
**The test.** `tests/e2e/test_domain_disks.py::test_a_path_that_leads_to_another_disk_is_refused`
