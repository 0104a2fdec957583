# A guest enters a safe rack by another spelling
Cause: safe. State: fixed.

**Found by.** An independent review of the fixes to rolls.
**How it showed.** A host of the drained `r01` came back with `--rack r1`. A drain of `r02` gave it a guest, which the cut of the rack's power killed.
**What caused it.** Only [the verdict](host-in-a-misspelt-rack-is-overlooked.md) compared spellings.
**The fix.** No drain, move or return starts while a cordoned rack has an open host under another spelling. The error names `gangway cordon r1` as the remedy.
That left [an open drain and `vm settle`](open-drain-fills-a-respelt-host.md), so it was replaced: [the cordon holds for every spelling](../rack-identity.md).
**The test.** `tests/defects/safe/guest_enters_a_safe_rack_by_another_spelling.py`
