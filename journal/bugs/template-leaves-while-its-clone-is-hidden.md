# A template's disk leaves while a move hides its clone
Cause: deleting. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** A clone's destination died after the handover. The next drain moved the template, and the clone that `vm settle` gave back had no backing file.
**What caused it.** The clone's overlay had its hidden name, so its chain seemed to be empty.
**The fix.** A neighbour's image is read under either name. Counting it as unknown would have barred every disk that moves beside another. A review found that the first fix took `data-disk.qcow2` for `disk.qcow2`.
**The test.** `tests/e2e/test_last_copies.py`, and `Disks.AHiddenOneIsFoundByItsOwnName`
