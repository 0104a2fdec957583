# How a domain's pages are kept

## The problem

A domain is never restored from an image, yet its move wrote every page to two disks, and waited for both. `domains` wrote about
25 GB for that. Keeping nothing is no answer: a guest overwrites pages that a later guest needs, and about 1,000 of 5.3 million
then crossed twice.

## The roofline

`domains` pulls 21 GB of pages, or 11 GB under zstd. To match `virsh migrate` at 20 Gbps, the rack must keep 1 to 2 GB/s. The
lab's one disk takes 0.8 GB/s. Memory takes 20 GB/s a core in huge pages, but as little as 0.2 GB/s on a virtual machine whose
hypervisor has not provided those pages yet. So at most one copy may be made, and mostly in memory.

A host of the real fleet pulls about 23 GB, and may have only 3 GB to spare. So there must be a way to the disk too.

## The options

`domains` on the benchmark machine. Each figure is one run.

| | 20 Gbps, s | worst pause, ms | 2 Gbps, s | the same with disks of 50 MB/s |
|---|---|---|---|---|
| two synced logs (872b4a4a) | 22.1 | 279 | | |
| memory first, spilling from half the limit (08c3e105, "Keep a domain's pages in a cache") | 19.7, 18.8 | 264, 374 | 49.4 | 49.9 |
| always written behind (`bench/variants/always-spill.patch`) | 28.9, 20.9 | 791, 415 | | 48.9 |

The last two rows ran alternately. The first is from another hour, and also lacks the choice of codecs. On a machine whose
memory had not been touched, and whose cores were partly taken, two logs took 60 and 64 s. That is no fair comparison.

Memory first won. A slow disk costs it 1%.

**Keeping only what a guest is about to overwrite** was not built. Until its resume, a guest's memory is an exact copy. After
that, only write protection tells of a write in time, and the guest would hang whenever the daemon did. Copying just before the
resume copies as much, and the peak is the same, since it comes at the drain's end.

## When to spill

Half of the limit was a wrong guess. Each host of `domains` ends with about 4.5 GB under a limit of 4.76, and yet spilled 2 GB.
With twice the hosts' memory, the drain took 14.8 s in place of 16.4. But to spill late is wrong for a host that will overflow,
since its disk has then idled, and each arriving guest takes memory away.

Only the plan tells those cases apart. So an order now says how much is planned for its destination, and the cache spills as soon
as its forecast for the drain's end passes 90% (7292ca6e). A wrong hint costs only time.
In one run of half of `domains`, the host whose 2.6 GB fitted wrote nothing, and the other wrote 2.8 of its 5.1 GB. The gain in time was
not measured.

## When a holder dies

The mirror is gone, so its pages are lost unless a host that fetched them still has them. With 12 domains of 256 MiB entering four
hosts at 400 Mbps, killing a holder half way resent 60,388 of 465,884 pages. Freezing it for 6 s resent 8,793. In
`scenarios/failover.toml` a kill resent 31,887 pages, where a mirror had saved all, and the drain took 11% longer. Most are the
pages of the dead host's own half-done moves. Writing behind was not run with a dying holder. It cannot help those moves, which
start again elsewhere before the daemon is back.

The count of resends stays exact. The mirrored log still gets each page's fingerprint, which is 8 bytes in place of 2,000.

## Pages that came against bases

To keep such a frame as it came, its bases must be kept, and their bases. For six small Linux guests, a frame named bases in 2.7
others, and depended on 13 in all, or at worst 99. Those guests had only about 80 frames each. A fifth of the frames also had bases
in other guests. One late duplicate in a pause could thus have to decode most of a guest.

So they are kept decoded, and get LZ4 only if they spill. The cache is then 2.3 times as large (336 MB against 146). zstd now
runs on one reply in eight, to tell the source what bases save.

## What each later change gained

These are from a busy machine, in CPU seconds.

| change | before | after |
|---|---|---|
| one reply in eight is compressed again; all daemons from their start, six Linux guests, alternately | 35.7, 31.3, 26.1 | 33.8, 26.1, 22.6 |
| one thread touches each huge page, and freed slabs are used again; the cache's page faults in half of `domains` | 34.0 | 21.6 |

The first row's builds differ in other commits too. Two changes were not measured alone: fetched pages go plain unless the link is
short, and one record takes 100 ms of pulls. Before the latter, a destination's loop took 4.1 µs for each page, of which the
hash tables were 0.8. That allows 1.0 GB/s, and 80 Gbps needs 1.15. One run afterwards, on a far busier machine, gave 5.3 µs, so no
gain has been shown.

## What failed

- A spilled patch names its base's place in the log, and the cache took that for one of its own names. 18 pages crossed twice in
  the run with slow disks above that wrote behind. `PageCacheTest` shows it, and a repeat after the fix resent none.
- The simulator's domains had no page in common, so it could not have found that. They now share and overwrite pages, and their
  resends are audited.
- The cache's own share first counted towards `daemon_memory`. With that set to 192 MiB, a full cache kept a daemon over its limit
  for the whole drain: 63,136 pages crossed again. Without it, a shorter run still resent 8,145, so other memory passes such a limit too,
  probably pages in flight. That is open. The default showed none.

## For staging

`PageCache` spills ordinary frames into an ordinary log, which a restarted daemon lists. A transfer into a `BufferSink` with
`Keeping::kCache` needs no guest, as off-rack replicas show. Staging has to add only a rule that spills all, and a sync.
