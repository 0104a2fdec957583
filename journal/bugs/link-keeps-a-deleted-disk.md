# A hidden link keeps the data of a deleted disk
Cause: disks. State: fixed.

**Found by.** An independent review.
**How it showed.** In an independent review, a source lost power in a move's last rounds. The link `.gangway-UUID-INODE` stayed, so deleting the disk would have freed and erased nothing.
**What caused it.** Only the source removed its links, from a list in `run_dir`.
**The fix.** The destination removes them too, once the guest runs there, and so does a host that restarts the domain. A host also removes them when it finds the domain running.
That left the links of a domain that was stopped while its source's daemon was down and `run_dir` was emptied. So the list has a copy beside libvirt's state, and a daemon that starts removes the links of each list whose instance it has lost.
It leaves those of a copy that is still held, and that of an image which has lost its path.
**What it costs.** One more small file for each attempt. Such a daemon's start waits up to 5 s for storage that hangs.
**The test.** `tests/e2e/test_domain_leftovers.py::test_a_source_that_loses_power_leaves_no_link`, and `tests/defects/arrival/emptied_run_dir_leaves_a_link_to_a_disk.py`
