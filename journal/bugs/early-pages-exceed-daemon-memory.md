# A large guest's first pages put its destination over `daemon_memory`
Cause: stalls. State: fixed.

**Found by.** A review of two changes that had been made side by side. Neither was released.
**How it showed.** By reading: with a slow start of QEMU, the destination would disconnect the source of a large guest, in every attempt.

**What caused it.** Early pages borrowed up to 4 GiB of the page cache's budget, as private memory. The cache had meanwhile moved into shared memory, so the daemon's limit no longer grew with what was borrowed.

**The fix.** Early pages borrow only if they lie in a file of the cache's tmpfs.

**The test.** `tests/unit/move/early_pages_test.cc`: `ThatAreBorrowedDoNotCountAsTheDaemonsOwnMemory`
