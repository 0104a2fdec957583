# A card that was unplugged in a move comes back
Cause: memory. State: fixed.

**Found by.** An independent review of the moves of `67402373`.
**How it showed.** The destination had a device that the guest had released.
**What caused it.** QEMU tells libvirt of an unplugged device only when it frees it, which a migration delays.
**The fix.** The source compares QEMU's own list of devices with that of the offer, and aborts.
**The test.** `tests/defects/bytes/unplugged_card_comes_back_after_a_move.py`
