# A domain on a pool's volume can neither move nor be restarted after a snapshot
Cause: down. State: fixed.

**Found by.** A developer, who tried a suspicion that a review had listed.
**How it showed.** A domain had a disk of the type `volume`. After an external snapshot, each host refused it: "does not let it use disk/backingStore[volume]".
**What caused it.** libvirt keeps the type of a disk that becomes a backing file. The check of XML knew only files and block devices there, and so did the other code that reads backing chains.
**The fix.** A backing volume is looked up in the host's own pool, and its path is then checked like any backing file's: against `guests.allow`, the host's firmware and its other domains' disks.
A restart needs the very same volume, since a pool of that name may be other storage. An overlay that has been committed to a volume is noted as idle.
A move's XML must now say where the chain ends under a volume too, as under a file. Before, the destination's libvirt would have followed that image's header. That gap was found by reading.
**Its cost.** No other host restarts a domain on a copy of its backing volume. The dry run at first [missed a copy that differs](dry-run-misses-a-volume-of-other-content.md).
**The test.** `tests/e2e/test_domain_volumes.py`; `Access.AnOfferMustSayWhereEachBackingChainEnds`
