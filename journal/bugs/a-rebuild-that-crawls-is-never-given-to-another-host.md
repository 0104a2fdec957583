# A rebuild crawls behind a drain, and is never given to another host
Cause: vault. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** Once, at a load average of 130. A holder was lost, and 50 s later two images still had one replica. That disk was then wiped, and both guests were lost.
With disks of 10 MB/s, a rebuild that took 8 s in an idle rack took 19 to 25 s during a drain.
**What caused it.** A host that was to make a replica counted as good for as long as it was live. Its rebuild waited behind the drain's writes, behind its checks of whole replicas, and behind any copy that crawled across the core.
**The fix.** If a copy inside the rack is overdue, the coordinator asks one more host, up to twice. Missing replicas are made first, and copies from other racks go on in the background. Rebuilds and restores go first on the uplink and on the disk,
and first rounds wait for them, also on the hosts that this one mirrors (`vault/disk.h`). The same rebuild now takes 10 to 11 s. To hold back only new offers had gained nothing, since 16 MiB and more were queued for each log.
The drain and its commits are slower meanwhile. Cores are not reserved for a rebuild.
**The test.** `tests/integration/agent/off_rack_test.cc::ACopyThatCrawlsUnderTheCapHoldsUpNoRebuildFromANeighbour`; `tests/unit/vault/log_test.cc::GiveWayWhileARecoveryIsWritingButNotForEver`;
`tests/unit/replication/writer_test.cc::GiveWayToARecoveryHereOrOnTheirMirrorButNotForEver`; `tests/integration/control/recovery_test.cc::ACopyThatNeverEndsIsAskedOfAnotherHost`
