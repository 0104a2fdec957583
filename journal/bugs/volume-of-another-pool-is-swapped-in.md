# A pool of the same name gives a running guest another volume
Cause: disks. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The destination's pool was another directory, with a volume of the same name.
**What caused it.** Only the source looked the volume up.
**The fix.** Each host looks it up in its own pool, for the dry run and in the move. A volume on the network goes by its pool's servers and its name.
**The test.** `tests/e2e/test_domain_disks.py::test_a_path_that_leads_to_another_disk_is_refused`
