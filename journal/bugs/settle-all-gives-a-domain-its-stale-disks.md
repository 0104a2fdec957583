# After a restore, `vm settle --all` gives a domain its stale disks
Cause: boot. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** The guest wrote and stopped at its destination. The store was restored while the source still read its old disks. The command gave the domain to the source, with no question.
**What caused it.** A host lists no move file while its daemon runs that move. So the paused copy counted as the running guest.
**The fix.** A source with local disks lists the file as soon as it holds the guest. That cost nothing. Without local disks the check of memory ends long before a store can be restored.
**The test.** `tests/defects/settle/settle_all_gives_a_domain_its_stale_disks.py`
