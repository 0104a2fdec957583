# A snapshot of the source's copy keeps it paused for ever
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2f97f6e` first describes it.
**How it showed.** The source's daemon died after it had sent the root, and somebody made a snapshot of the paused copy. The move was aborted, but neither the next daemon nor `virsh resume` could resume the guest.
**What caused it.** Opening [the latch](held-copy-is-resumed-while-its-daemon-is-down.md) needs a job, or libvirtd 9.0 crashes. libvirt begins none for a domain with a snapshot.
**The fix.** If the job is refused, the daemon saves libvirt's records of the snapshots in `run_dir`, removes them, opens the latch and puts them back. No image is touched. The records are lost if the daemon dies in between and `run_dir` is emptied too.
**The test.** `tests/e2e/test_latch.py::test_a_snapshot_of_the_sources_copy_does_not_keep_it_paused`
