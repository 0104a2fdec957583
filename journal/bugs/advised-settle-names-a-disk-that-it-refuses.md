# The advised `vm settle` names a disk that it refuses
Cause: answers. State: fixed.

**Found by.** An independent review of `vm settle` and of the recovery from a lost host or store.
**How it showed.** A domain had a disk that was attached without `--config`. Its source was lost. The command from `vm list` failed with "it writes to no disk vdb".
**What caused it.** The advice lists the running domain's disks, and `set_disks()` takes only those of the saved definition.
**The fix.** A domain's record lists the written disks of the definition that a move saves.
**The test.** `tests/defects/settle/advised_settle_names_a_disk_that_it_refuses.py`
