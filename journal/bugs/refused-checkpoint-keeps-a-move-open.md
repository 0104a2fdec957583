# A checkpoint that libvirt refuses keeps a move open
Cause: stalls. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** The move never committed, and `virsh start` stayed blocked.
**What caused it.** libvirt first saw the checkpoints after the handover. One named a parent that was gone.
**The fix.** Such a parent is dropped, and all checkpoints are first tried on a placeholder.
**The test.** `tests/defects/belongings/refused_checkpoint_keeps_a_move_open.py`
