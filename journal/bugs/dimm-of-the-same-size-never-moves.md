# A domain never moves if a DIMM is as large as its boot memory
Cause: stalls. State: fixed.

**Found by.** An independent test of the data path.
**How it showed.** Each attempt stopped the guest, and then failed: "its large RAM blocks have N bytes, but 2N have been moved". The dry run passed it.
**What caused it.** Gangway walked QEMU's list of RAM blocks from the largest. It orders equal sizes by name, and QEMU does not, so the walk could begin at the second.
**The fix.** It finds the records of all the largest blocks, and begins at the one with the longest list.
**The test.** `Records.HaveAllOfSeveralLargestBlocks`.
