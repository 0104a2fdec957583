# The old copy of a disk never expires without extended attributes
Cause: deleting. State: fixed.

**Found by.** A reading of the code.
**How it showed.** The source logged "nothing shows where its domain has gone", and kept the file for good.
**What caused it.** The domain's UUID and its new host were in an attribute. Some file systems have none, and a full one may have no room for it.
**The fix.** Both are in the file's name, which it gets in one renaming.
**The test.** `tests/unit/disks/disks_test.cc`
