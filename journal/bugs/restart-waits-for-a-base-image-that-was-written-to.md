# No host restarts a domain whose shared base image has been written to
Cause: disks. State: fixed.

**Found by.** An independent review.
**How it showed.** In an independent review, a base image was written to, as by `virsh blockcommit`, and the host lost power. No other host would restart the domain.
**What caused it.** The need `content` has a sample of each base image, for the dry run. A restart heeds it too, and even the very same file no longer matched it.
**The fix.** The need also says which file it is a sample of, and that file meets it.
**The test.** `tests/e2e/test_domain_leftovers.py::test_a_domain_is_restarted_though_its_shared_base_image_has_been_written_to`
