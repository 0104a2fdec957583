# A test asks libvirt about a job that is still incoming
Cause: chance. State: fixed.

**Found by.** A test that failed by chance.
**How it showed.** `boot/old_variables_overwrite_newer_ones.py` once could not set its case up.
**What caused it.** It waited for the end of a destination's job with `jobInfo`, which fails for as long as that job lasts.
**The fix.** The wait takes that error for a job that has not ended. Its checks are unchanged.
**The test.** That script.
