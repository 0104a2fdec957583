# Nobody ends a migration whose record and source are both lost
Cause: stalls. State: fixed.

**Found by.** Reading the code.
**How it showed.** Nova kept the instance as migrating on a host that had gone. The manual said to destroy the running guest, and to evacuate it.
**What caused it.** Only the source's note and the store's record could start a repair.
**The fix.** Every 30 s each driver asks Nova for the open or broken migrations to its host. It ends one whose source is forced down and silent, if the ledger has no record of it and no move of it is unsettled there. The guest has moved if that host has its domain. Before it says that the guest has stayed, it asks the destinations of the other attempts.
**The cost.** That query, and one for the source of each migration that it finds.
**The test.** `tests/defects/nova/lost_record_and_lost_source.py`, and `test_a_destination_ends_a_migration_that_nobody_else_knows`
