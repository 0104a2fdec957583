# A backing file's name goes on after a NUL
Cause: hostile. State: fixed.

**Found by.** A developer, who tried a lead of an independent review of the guards.
**How it showed.** Only in its unit test. A header named `/etc/shadow`, a NUL, and `/../../images/base.img`. Comparisons and messages saw all of it, and the kernel only the first part.
**What caused it.** The name was taken at the length that the header gives.
**The fix.** It ends at the first NUL, and so does a data file's.
**The test.** `Qcow2Header.ABackingFilesNameEndsAtANul`
