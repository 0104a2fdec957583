# A suspended domain is refused for a false reason after a pivot
Cause: answers. State: fixed.

**Found by.** An independent review of the core.
**How it showed.** A domain had arrived running, was given another file by `virsh blockcopy --pivot`, and was suspended. Each drain refused it: "it arrived here suspended".
**What caused it.** Only a lock on a file of QEMU's command line showed that its disks were active.
**The fix.** A lock on any file shows it, once a processor of the guest has run for a second. That takes a kernel with `schedstat`.
**The test.** `tests/defects/answers/suspended_domain_is_refused_after_a_pivot.py`
