# A hidden link keeps the data of a deleted disk
Cause: disks. State: partly fixed.

**Found by.** An independent review.
**How it showed.** In an independent review, a source lost power in a move's last rounds. The link `.gangway-UUID-INODE` stayed, so deleting the disk would have freed and erased nothing.
**What caused it.** Only the source removed its links, from a list in `run_dir`.
**The fix.** The destination removes them too, once the guest runs there, and so does a host that restarts the domain. A host also removes them when it finds the domain running.
**What is left.** If the source's daemon dies in the move, its `run_dir` is emptied, and the domain is stopped before the daemon is back, they stay until the domain runs again.
**The test.** `tests/e2e/test_domain_leftovers.py::test_a_source_that_loses_power_leaves_no_link`; for what is left, `tests/defects/arrival/emptied_run_dir_leaves_a_link_to_a_disk.py`
