# A mirror with room refuses an honest log
Cause: stalls. State: fixed.

**Found by.** An independent review of the fixes to the cap and the hosts' shares.
**How it showed.** With no fault, the move of a guest that wrote much stalled for good, with 260 MB free on its mirror. And once a large guest had arrived and been deleted, the next guest was aborted 8 times and left behind.
**What caused it.** The first fix for [a host that fills its neighbours' vaults](host-fills-its-neighbours-vaults.md), which was never released. It let a writer put twice the memory of the guests that it had now, or else half of the free space.
But a log also keeps every page that was written again, and the pages of guests that have gone. The coordinator did not know that rule, and went on choosing the same host.
**The fix.** A mirror bounds no bytes of a host to which the drain has ever opened a move. The ledger knows that from its records of moves, which outlast the drain.
**The cost.** Such a host can fill its neighbours' disks again, if it has been taken over.
**The test.** `ServiceTest.AHostStaysADestinationOfItsDrainWhenItsGuestHasGone`, `MirrorTest.LetsNoNeighbourFillItsDiskUnlessTheDrainHasSentItAGuest`, and in `tests/defects/stalls`: `deleted_guest_makes_its_mirror_refuse.py`, `busy_guest_outgrows_its_mirrors_share.py`.
