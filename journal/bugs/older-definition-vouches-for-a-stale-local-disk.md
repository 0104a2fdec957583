# An older definition vouches for a stale local disk
Cause: disks. State: open.

**Found by.** An independent review of the checks of next boots and settled definitions.
**How it showed.** A third host had an older definition, and a stale local file at the path where the others have shared storage. `vm settle` on it exited with 0, and the guest booted from the stale file.
**What caused it.** `check_storage()` is skipped for a host that has any definition, even one from long before the move.
**The test.** `tests/defects/settle/older_definition_vouches_for_a_stale_local_disk.py`
