# A repeated `vm settle` succeeds although a move file fences the domain
Cause: answers. State: fixed.

**Found by.** An independent review, by reading.
**How it showed.** With no move unsettled, the command exited with 0 if the named host listed the domain. With an unreadable move file there, `virsh start` then failed.
**What caused it.** An unreadable file names no move, so nothing was found to settle, and the request passed for a repeat.
**The fix.** A repeat is refused while the host has any move file of the domain. A first request also checks that none is left, before it succeeds.
**The test.** `DomainsTest.ARepeatedSettleFailsWhileAMoveFileFencesTheDomain`
