# After a revocation, the loss of one more control host stops the store for good
Cause: store. State: fixed.

**Found by.** An independent review of the fixes to the store's members.
**How it showed.** One of three control hosts was revoked, and another was lost. Neither a new certificate nor `--abandon` brought the store back. A mere reboot of the second left it down too.
**What caused it.** [A fix](revoked-control-host-stays-in-the-store.md) removed the revoked member. Recovery still counted it as a voter, and waited for it.
**The fix.** That fix was undone.
**The test.** `tests/defects/store/revocation_and_a_loss_stop_the_store.py`
