# One flipped bit in `epochs` keeps a guest down
Cause: vault. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** The guest stayed `booting`, and its host blamed the store.
**What caused it.** The file had no check, so the host believed an epoch that never was.
**The fix.** Each line is written twice, and two that differ are ignored. Older files are read as before.
**The test.** `tests/defects/vault/one_flipped_bit_in_epochs_keeps_a_guest_down.py`
