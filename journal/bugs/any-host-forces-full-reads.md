# Any host can make every later pause read all memory
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `680cf65` first describes it.
**How it showed.** A host that had never moved a guest reported a broken promise about one that did not exist, and the ledger kept that.
**What caused it.** The ledger believes every such report, since the move's record may be gone, and a true report that is ignored lets more guests be corrupted.
**The fix.** A report counts only from the source of a move that the ledger has opened, which takes the coordinator's signed order. The move's record shows that until 20 later drains have ended, so a late report still counts.
The same rule closes a second way: a host aborted a move that nobody had ordered, and then sent statistics for the record that this left.
**What cannot be fixed.** Only the source has the memory to compare, so a host that an administrator has had drained must be believed. Pauses then become longer, within `--max-pause`, and the record names that host.
**The cost.** None.
**The test.** `ServiceTest.BelievesABrokenPromiseOnlyFromTheSourceOfAnOrderedMove`, and `tests/defects/hostile/any_host_makes_every_pause_read_all_memory.py`.
