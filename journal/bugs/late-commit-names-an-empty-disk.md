# A late commit names a mirror with an empty disk, which never checks
Cause: vault. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A destination's report came after its mirror had been wiped. The image had one replica for ever, and two were shown.
**What caused it.** A host with an empty vault did not ask which replicas it should hold.
**The fix.** It asks every minute, like any other. Until then the image is as if the mirror had been wiped just after the commit.
**The test.** `tests/defects/vault/late_commit_names_an_empty_disk.py`
