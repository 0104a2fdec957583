# A disk that its own host serves is taken for shared
Cause: disks. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A disk was NBD over a Unix socket. The destination's server at that path had other data.
**What caused it.** Every network disk counted as shared.
**The fix.** A Unix socket, a loopback address or vhost-user is an obstacle. That also keeps domains whose hosts' servers do have the same data.
**The test.** `tests/e2e/test_domain_disks.py::test_a_path_that_leads_to_another_disk_is_refused`
