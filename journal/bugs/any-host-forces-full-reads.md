# Any host can make every later pause read all memory
Cause: hostile. State: open.

**How it showed.** A host that had never moved a guest reported a broken promise about one that did not exist, and the ledger kept that.
**What caused it.** The ledger believes every such report, since the move's record may be gone, and a true report that is ignored lets more guests be corrupted.
**What was tried.** Nothing was built. Only the source has the memory to compare, so a hostile host that has once been drained must be believed. One that has not could be refused, if it had to show its signed order.
Pauses become longer, within `--max-pause`, and no guest is harmed. The record names the host.
**The test.** `tests/defects/hostile/any_host_makes_every_pause_read_all_memory.py`
