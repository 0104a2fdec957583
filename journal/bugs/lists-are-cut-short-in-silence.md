# Past 500 shut-off domains, a drain and its dry run leave the rest out in silence
Cause: answers. State: fixed.

**Found by.** An independent review of the limits.
**How it showed.** A rack had 560 shut-off domains, of which one could not move. `drain --dry-run --move-definitions` never named it, and exited with 0. The drain listed 500, and said nothing of the others.
**What caused it.** A drain's lists go into its record, so they have bounds, and no field had their length. The dry run used the same bounds, and judged only what it listed.
**The fix.** A plan is not stored, so it cuts no list short, and judges every domain. Each other reply has `totals`, with the length of every list that it cuts short, and the command and the web page print "and N more".
That covers a drain's shut-off domains, definitions, refusals, stragglers, slow hosts, and its moving, lost, unknown, stranded and gone guests; a staging's shortfalls; those that stayed in a roll; and the events.
A host's record has only 16 of its unmanaged guests and no count, so `gangway status` then says "and perhaps more". A drain that an older release ended has no totals.
**The test.** `tests/defects/bounds/drain_omits_shut_off_domains_past_500.py`, `BoundedLists.*`, `StayedInARoll.*` and `Outcome.GivesTheTotalOfEachListThatIsCutShort`
