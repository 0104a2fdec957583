# UEFI variables and a TPM's answer are lost in a move
Cause: memory. State: fixed.

**Found by.** An independent review of the moves of `67402373`.
**How it showed.** The move said CHECKED, and the guest lacked variables that it had saved during it.
**What caused it.** RAM blocks of up to 2 MiB were left to QEMU's dirty log, which misses what a device writes to its own block.
**The fix.** The source reads them from QEMU after the save, and the destination compares them after the load. Before the handover the destination also compares its file of variables with the guest's flash.
**The test.** `tests/defects/bytes/uefi_variables_written_in_a_move_are_lost.py` and `tests/defects/bytes/tpm_answer_is_lost_in_a_move.py`
