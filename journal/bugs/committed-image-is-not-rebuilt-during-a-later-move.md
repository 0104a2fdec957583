# A committed image is not rebuilt while a later move is uncommitted
Cause: vault. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A holder of the previous image lost its disk. No replica was made, and none was counted as missing.
**What caused it.** The coordinator looked only at a guest's latest image.
**The fix.** It places and counts the previous image too, as if the guest were still at its source.
**The test.** `tests/defects/vault/committed_image_is_not_rebuilt_during_a_later_move.py`
