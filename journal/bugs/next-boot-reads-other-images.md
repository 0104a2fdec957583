# A moved domain next boots over another base image or medium
Cause: disks. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** The drain exited with 0, although the destination's copy had other content.
**What caused it.** Files that no QEMU had open were only sampled, and the headers of a next boot's disks were not read.
**The fix.** `belongings_of()` follows the headers, and both hosts read all of each copy before the handover.
**The test.** `tests/defects/belongings/next_boots_base_image_is_not_checked.py`, `tests/defects/belongings/move_definitions_gives_another_read_only_disk.py`
