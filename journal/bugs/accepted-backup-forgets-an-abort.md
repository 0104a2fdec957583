# An accepted backup forgets an abort, and `vm settle` ends the guest
Cause: deleting. State: fixed.

**Found by.** An independent review of backups, restores and upgrades.
**How it showed.** A source was cut off in the pause. The move was aborted, and the destination tidied up. A backup that had all of this was restored and accepted. The manual says to name the source of a guest that is paused there. `vm settle` then ended the only copy of the guest, which had never run elsewhere.
**What caused it.** `drop_moves_of_domains()` erases every verdict that is not settled at both ends. `holds_only_copy()` then needs the move file of the destination, which has removed it. Nobody can have overruled that abort without confirming the source off, and the source still has the paused QEMU.
**The fix.** `store accept` keeps an abort that is older than the restore, but lets it bind no host. `vm settle` takes it as evidence while the source still has its paused copy.
An abort that only the lost store had leaves no evidence once the destination has tidied up. That is [another bug](lost-abort-ends-the-paused-guest.md).
**The test.** `tests/defects/settle/accepted_backup_forgets_an_abort_and_the_guest_is_ended.py`
