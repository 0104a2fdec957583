# A guest waits for a name that its own host once had
Cause: down. State: fixed.

**Found by.** An independent review of the fixes to the store and the commands.
**How it showed.** Two hosts were renamed, and got their names back. After a loss of power the guest waited for the interim name to end its own copy.
**What caused it.** That name's record listed the guest as unmanaged, and nothing would ever change it.
**The fix.** A restart passes over the list of a silent host that had the very boot with which the guest was lost. For a loss in a later boot, the message says to forget that name.
**The test.** `test_a_host_is_renamed_only_once_it_holds_no_replica` in `tests/e2e/test_replicas.py`
