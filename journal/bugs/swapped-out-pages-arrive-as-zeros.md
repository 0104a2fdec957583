# A domain resumes with zeros in place of its swapped-out memory
Cause: memory. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A domain whose RAM is a private mapping of a file lost 16,384 pages that were in swap. The move said `CHECKED`, even with `--verify full`.
**What caused it.** A page that was not mapped counted as zero if its file had a hole there. A written page of a private mapping is never in the file.
**The fix.** Only an untouched page of private anonymous memory counts as zero unread, and no file is asked. All other memory is read at both ends of a move, which allocates
what the guest had never used, and makes a full read of such a guest as long as its whole size. Its unused pages are not hashed ahead, so the plan counts them as data.
**The test.** `tests/unit/guest/process_memory_test.cc::ProcessMemory.HasNoHolesInAFile`
