# A host whose disk is both empty and full stays listed as a holder of an image
Cause: vault. State: open.

**Found by.** The simulator, in seed 10031578.
**How it showed.** Every machine lost power. One came back with an empty vault, on a disk that took no more writes, and restored a guest from the other replica. Three minutes later the record still named it as a holder, so the image had one replica and was counted as having two. The guest ran, and nothing was lost.
**What caused it.** That is not known. It has not been tried on real daemons. `c4ede9e8` fails the seed too.
**What was tried.** Nothing. It was found after the last change of the code.
**The test.** `tests/defects/vault/empty_and_full_disk_keeps_a_replica_listed.py`
