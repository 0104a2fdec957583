# A host can fill its neighbours' vaults
Cause: hostile. State: partly fixed.

**Found by.** A developer, while writing the threat model. It was a known issue without a test.
**How it showed.** While a drain could enter its rack, a host to which nothing moved sent a neighbour frames until that one's disk was full. It could also use up the neighbour's 16,384 logs.
**What caused it.** A mirror took all that any host of its rack sent.
**The fix.** In each drain a writer may start 1,024 logs. If that drain has opened no move to it, it may put until it has taken as much as is left of the disk (`replication/mirror_shares.h`).
**The cost.** The ledger's list of a rack's hosts grows by 2 bytes for each destination.
**What is left.** A host to which the drain has opened a move can still fill its neighbours' disks, and a host can attract a move by claiming much room.
A bound for such a host was built, and [stalled honest drains](mirror-refuses-an-honest-log.md), which is worse. An honest log has no fixed size, and a mirror cannot tell its pages from invented ones. So any bound short of the disk refuses some move that would have fitted.
For the other hosts, the count is for one drain, and is lost when the mirror's daemon restarts. So each further drain or restart lets one take half of what is left.
A second bound was built, and not kept. A destination could put eight times what was left, and the mirror left the rest out of the free space that it reported. On paper that allows the seven eighths that a drain may reserve.
But a log allocates its file ahead, which counted as used. So on a disk of 16 MiB it refused an honest log before seven eighths.
No such share can pass the script anyway. That wants a quarter left free, while the honest guest of `busy_guest_outgrows_its_mirrors_share.py` may need five sixths. A real bound needs the sources' count of the bytes that they have sent.
**The test.** `MirrorTest.LetsNoNeighbourFillItsDiskUnlessTheDrainHasSentItAGuest`, `MirrorTest.LetsNoNeighbourUseUpItsLogs`. For what is left, `tests/defects/hostile/destination_fills_its_mirrors_disk.py`.
