# A host can fill its neighbours' vaults
Cause: hostile. State: fixed.

**Found by.** A developer, while writing the threat model. It was a known issue without a test.
**How it showed.** While a drain could enter its rack, a host to which nothing moved sent a neighbour frames until that one's disk was full. It could also use up the neighbour's 16,384 logs.
**What caused it.** A mirror took all that any host of its rack sent.
**The first fix.** In each drain a writer may start 1,024 logs. If that drain has opened no move to it, it may put until it has taken as much as is left of the disk (`replication/mirror_shares.h`).
**The cost.** The ledger's list of a rack's hosts grows by 2 bytes for each destination.
**What that left.** A host to which the drain had opened a move could still fill its neighbours' disks, and a host can attract a move by claiming much room.
A bound for such a host was built, and [stalled honest drains](mirror-refuses-an-honest-log.md), which is worse. An honest log has no fixed size, and a mirror cannot tell its pages from invented ones. So any bound short of the disk refuses some move that would have fitted.
For the other hosts, the count is for one drain, and is lost when the mirror's daemon restarts. So each further drain or restart lets one take half of what is left.
A second bound was built, and not kept. A destination could put eight times what was left, and the mirror left the rest out of the free space that it reported. On paper that allows the seven eighths that a drain may reserve.
But a log allocates its file ahead, which counted as used. So on a disk of 16 MiB it refused an honest log before seven eighths.
No such share can pass the script anyway. That wants a quarter left free, while the honest guest of `busy_guest_outgrows_its_mirrors_share.py` may need five sixths. A real bound needs the sources' count of the bytes that they have sent.
**The second fix.** Sources now give that count. An offer carries an allowance: a MAC, under the key of the destination's tickets, over the most that the move's offers so far can take in a log. The writer passes it on, and the mirror takes that much, or else half of what is left, as from any other host (`replication/allowance.h`).
It allows 16 KiB for each page that is offered, and 24 MiB for each move, so no honest log is refused. That is loose: a hostile destination can store up to five times what it is offered, and it can prolong its moves. An allowance goes a quarter ahead, so a move of 8 GiB sends about 30.
**The test.** `MirrorTest.LetsNoNeighbourFillItsDiskBeyondWhatSourcesHaveOffered`, `MirrorTest.LetsNoNeighbourUseUpItsLogs`, `tests/defects/hostile/destination_fills_its_mirrors_disk.py`.
