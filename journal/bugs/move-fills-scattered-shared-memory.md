# A move fills the untouched shared memory around each used page
Cause: deleting. State: fixed.

**Found by.** An independent test of the clients and of local disks.
**How it showed.** A memfd guest with 400 scattered pages used 2 MiB before its move, and 806 MiB at both ends in it.
**What caused it.** A read of a hole in shared memory allocates it. Hashing and sweeps skipped only chunks that were wholly holes. The destination allocated each chunk with any data ahead of its pages.
**The fix.** `ProcessMemory::read()` gives zeros for each hole of shared memory, so no caller can fill one. A destination allocates no shared memory ahead.
**What it cost.** A look at the page tables for each read of shared memory. Its page faults at the destination are now taken by the threads that write it. Neither has been timed on a large guest.
**The test.** `ProcessMemory.FillsNoSharedPageBesideThoseThatAreInUse` in `tests/unit/guest/process_memory_test.cc`
