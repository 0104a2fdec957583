# `--to` a cordoned host says "no permitted rack"
Cause: answers. State: fixed.

**Found by.** A tester of the operators' controls.
**How it showed.** Each guest was refused with "no permitted rack has an uncordoned host with libvirt".
**What caused it.** The planner drops cordoned hosts before it explains a refusal.
**The fix.** The refusal names the cordoned destination, its holders and their reasons. So do `vm move` and `--move-definitions`. The drain is not refused as a whole, since a repeat of the command must still join an open drain.
**The test.** `DomainsTest.ARefusalSaysWhoHasCordonedTheDestinationAndWhy`
