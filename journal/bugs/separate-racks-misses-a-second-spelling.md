# `--separate-racks` takes two spellings for two racks
Cause: answers. State: fixed.

**Found by.** An independent record of clients' requests.
**How it showed.** Some hosts of r01 had certificates that say r1. A drain put a second member of a group there, and exited with 0.
**What caused it.** The rule, the check of open moves and the doctor compared racks' names as text.
**The fix.** All three go by a rack's identity.
**The test.** `DrainTest.AGroupInSeparateRacksTakesTwoSpellingsForOneRack`.
