# Finding the names of RAM blocks fails with "Bad address"
Cause: memory. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** `RamBlocks.NeedNamesOnlyIfTheirSizesAreEqual` failed once under AddressSanitizer. A take-up or a move of a domain with blocks of equal size could fail in the same way.
**What caused it.** QEMU's heaps were listed and then read, and one had gone meanwhile.
**The fix.** A heap that cannot be read whole is read page by page, and what it has lost is passed over.
**The test.** `tests/unit/guest/ram_blocks_test.cc::RamBlocks.PassOverAHeapThatCannotBeRead`
