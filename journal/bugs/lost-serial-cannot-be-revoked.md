# After a loss of power, a certificate cannot be revoked
Cause: hostile. State: fixed.

**Found by.** An independent review of the leads that `67402373` had left.
**How it showed.** `certs revoke` exited with 0, and the holder kept her access.
**What caused it.** Nothing synced `issued.txt`.
**The fix.** Both lists are replaced whole and synced before the certificate is written, which is synced too. That costs eight syncs for each certificate.
**The test.** `tests/defects/guards/certificate_cannot_be_revoked_after_a_loss_of_power.py`
