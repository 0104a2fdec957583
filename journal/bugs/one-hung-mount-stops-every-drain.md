# One hung mount stops the moves of all domains
Cause: stalls. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A host was asked about a CD image on an NFS server that hung. From then on it answered no question about any domain.
**What caused it.** All needs were checked in one call, and an overdue call fails the later ones.
**The fix.** Each mount has a call of its own. The first question waits 20 s for it. After that only its needs are unmet, and the reason names it.
**The test.** `tests/e2e/test_domain_disks.py::test_storage_that_hangs_keeps_only_its_own_domains`
