# Counting resends: three hosts know of each crossing

**The problem.** A host that pulls a page after a failure often cannot know whether it had crossed
before, so resends are counted afterwards, from a record of crossings. That record was the vault: a
frame's label on its holder and its mirror. Both are in one rack, and fail together. In 100,940 simulated
runs four reported one to six resends too few, one of them without a warning, and a rack that lost power
always forgot its last quarter of a second.

**What was tried first, and was no fix.** Syncing the vault every 250 ms shrank the loss. Widening the
warning (`uncounted_racks`) twice made the report honest more often, and the count no better.

**Options.**

| | why not |
|---|---|
| sync a note of each pull before making it | a disk's latency in every offer, and it counts pages that never arrived |
| wait at the end for hosts that are away | nobody waits for a dead host |
| count at the sources alone | one source's loss of power would lose the count, which is worse than before |
| send all the sources' names to the rack | 8 bytes a page across the core, after any fault |
| **ask the sources only for frames that the rack has forgotten** | chosen |

The destination tells the source which frame each pull landed in. At the tally one host compares the
sources' lists of frames (8 bytes for up to 256 pages) with the rack's, and fetches names for the rest.
The source keeps 8 bytes for each page that it sent, in memory: less than the table of a guest that has left.

**What remains.** A page that has left its source, and whose arrival nobody lives to tell of, can be
counted only as sent: it is in `lost_in_flight`. No protocol can do better, since that is the same state
as a page that never arrived. The warning is now given only if the rack may have forgotten something
and some source cannot vouch for all of its moves. A lead that was replaced counts as having been away,
since it can be back before anybody has missed it.

## Off-rack replicas

Their pages go the way of a move's pages, but [their sender kept no record](bugs/resends-of-an-off-rack-replica-are-not-counted.md).

| | why not |
|---|---|
| record each pull when it is answered | it would count pages that never arrived, and the sender does not know the frame's id yet |
| let the acknowledgement carry the fingerprints | 8 bytes a page against the stream, which no grant covers. Pages that compress well could fill the reserve |
| keep each offer's fingerprints | most offers are never followed by a pull, so nothing says when to forget them |
| **hash the pulled pages again, and keep those until they are acknowledged** | chosen |

A wrong guess: that the sender's record would be enough. A page that arrives and is never acknowledged is in no record, and no move reports it as lost.
So the sender also lists how many pages are unacknowledged.

**What remains.** A new coordinator asks the drained hosts and the image's present holders. It does not know of another sender that has ceased to hold the image since.
That matters only if the receiving rack has also lost both of its records.

## Copies astray

**They could inflate a count.** A frame's label says that it crossed the core, but not into which rack. A host
that read its logs again took another rack's crossings for its own: in a unit test, 100 resends where no move had
sent a page twice. It was found by reading, and never seen in a run. A frame that is stored outside its image's rack
now loses that mark. A mark on the whole log would have needed a second kind of file name.

**Their own pages were in no count.** They are now `pages_astray`, and not part of `resent`:

| | why not |
|---|---|
| call them all resends | most have never been in that rack, and a drain with no failure would report thousands |
| count those that had crossed there in this drain | they are named under an earlier gang's secret, so each would be unpacked and hashed again, only to be counted |
| deduplicate them | an image is frames at fixed places in one log; this would be a second kind of move |

So promise 5 does not hold for these copies. The guarantees say so, and the figure bounds by how much.

## What promise 5 did not cover

| limit | what became of it |
|---|---|
| pages in flight when a failure broke their move | The promise allows a resend after a failure. No host may be left that knows whether they arrived, so they are reported apart, as `lost_in_flight` |
| a slow link | A link that carries no page for 60 s counts as failed. Some such limit must exist: a slow link and a dead one look the same for any finite time |
| a cancelled drain | [Fixed](bugs/cancelled-drain-drops-pages-after-6-seconds.md) |
| pages that could not be decoded | That takes a failure, or a chance collision. A checksum that is shorter than its block has collisions, so only sending no deltas would end them. [No guest can force one](bugs/failed-delta-is-in-no-count.md) |
| a count that is too low after several failures | If all three hosts that knew of a crossing have lost their records, nobody knows of it. The rack is named in `uncounted_racks` |
| a count that is too low past 50 GiB from one source | It bounds what a hostile source can make a host hold. It matters only if a whole rack has lost that much, and the rack is then named. It is unchanged |
| small RAM blocks | [Counted at first, and now shared](bugs/small-ram-blocks-cross-with-each-domain.md) |
| off-rack replicas | [Counted, and still cross](bugs/off-rack-replica-sends-pages-that-the-rack-has.md) |

**With no failure.** `gangway-sim --steering` pauses and cancels drains at random moments, half of them on links of 20 Mbps. In several hundred seeds `resent`, `lost_in_flight` and
`lacked_bases` were always 0. With the old limit of 10 s for a stream that stands still, 10 of 100 seeds failed. In the lab all three were 0 after 100 pauses and 100 cancellations on a
link of 20 Mbps (`tests/e2e/test_no_resends.py`, with `GANGWAY_STEERINGS=200`, which takes 15 minutes).
