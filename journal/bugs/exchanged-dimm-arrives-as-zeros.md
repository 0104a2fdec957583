# The pages of an exchanged DIMM arrive as zeros
Cause: memory. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A DIMM was replaced by one of its size, at the same address. Up to 8,192 of 8,192 pages that the host had reclaimed arrived as zeros, and the move said `CHECKED`.
**What caused it.** What is behind each RAM block was found out once, at the take-up. So the old DIMM's file was asked where the holes are.
**The fix.** No file is asked any more, and each sweep finds out afresh which blocks are private and anonymous. That costs a reading of `/proc/PID/maps`.
**The test.** `tests/unit/guest/process_memory_test.cc::ProcessMemory.IsSweptRightlyAfterABlockHasBeenExchanged`
