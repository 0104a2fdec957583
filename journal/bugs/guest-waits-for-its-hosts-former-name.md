# A guest waits for a name that its own host once had
Cause: down. State: fixed.

**Found by.** An independent tester of the fixes to the store and the commands.
**How it showed.** Two hosts were renamed, and got their names back. After a loss of power the guest waited for the interim name to end its own copy.
**What caused it.** That name's record listed the guest as unmanaged, and nothing would ever change it.
**The fix.** A restart passes over the list of a silent host that had the very boot with which the guest was lost. For a loss in a later boot, the message says to forget that name.
**The test.** `tests/defects/deleting/renamed_hosts_delete_their_replicas.py` and `tests/defects/down/guest_waits_for_a_former_name_after_a_reboot.py`
