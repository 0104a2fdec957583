# The dry run passes local disks that do not fit together
Cause: answers. State: fixed.

**Found by.** An independent test of the clients and of local disks.
**How it showed.** Three domains had a disk of 1 GiB each, and the only destination had room for one. The doctor and the dry run passed, and the drain left two behind. So it did for two domains with different files at one path.
**What caused it.** A host answers each domain's needs alone, and no plan added them up.
**The fix.** The dry run [adds up](../room-for-local-files.md) what it gives to each host, for running and shut-off domains, and plans again without what does not fit.
**What it cost.** One more question to each host that gets local files.
**The test.** `tests/e2e/test_room_for_local_files.py`
