# A read-only volume of the next boot is taken from another pool
Cause: boot. State: fixed.

**Found by.** An independent review of what follows a domain.
**How it showed.** Two hosts had pools of one name in different directories, whose volumes differed. A running domain had that volume only for its next boot. The drain exited with 0, and the domain then booted from the wrong disk.
**What caused it.** `NextBoot` turns a volume into its path at the source. The destination compares that path, and never asks its own pool.
**The fix.** A `Belonging` has its volume's name, and the needs go by that. A volume whose header names other files must be the very same file.
**The test.** `tests/defects/belongings/next_boots_volume_is_of_another_pool.py`
