# An instance that Nova has brought back can never be started
Cause: down. State: fixed.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** The control hosts were down while Nova completed a move and migrated the instance back. The move then waited for ever. Once the instance was stopped, each start was refused with "Gangway has moved it".
**What caused it.** `does_nova_agree` is false while Nova has the instance on the move's source, even if that migration is completed and a later one exists. So the record stays, and `may_start` goes by it.
**The fix.** A completed migration whose records a driver has mended has ended, wherever its instance is now.
**The test.** `tests/defects/nova/instance_that_came_back_cannot_be_started.py`, and `NovaRules.AMigrationEndsAlthough*`
