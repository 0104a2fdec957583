# A drain gives up while an open image is compared
Cause: stalls. State: fixed.

**Found by.** A reading of the code.
**How it showed.** Each host had a copy of a medium of 40 GiB. Six attempts failed, and the drain gave up.
**What caused it.** A move waited 20 s for digests of its own. The drain awaited only those of the next boot, and only if the destination had a copy.
**The fix.** Each host has one table of digests. A drain awaits every reading that a move will need, and counts it as progress. A digest outlasts libvirt's labelling of its file, if it was current just before.
A domain with a local image waits for one more question to its two hosts before each attempt. That was not timed.
**The test.** `tests/defects/disks/moves_fail_while_an_open_image_is_read.py`, `CopyComparisonTest` and `KeptDigests`
