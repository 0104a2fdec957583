# Placement by content

**Problem.** A page that a rack already holds does not cross, and each further rack costs another copy
of what the guests share. But too few racks make their inbound caps the limit. The answer is needed in
a few milliseconds, because the drain waits for it, and has to respect tight packing as well.

## The search

The coordinator sees about 200 samples of each guest. A sample is chosen by its digest, so equal pages
are sampled in every guest or in none, and a rack's load is a weighted union of sets.

Moving one guest at a time was not built: the saving from taking a family out of a rack comes only with
its last guest. Instead each step takes out all the guests that have one sample, puts them back
greedily, and keeps the result if it is better. That needs no clustering.

Estimated drain time on synthetic samples, the mean of 20 seeds, with the time to plan on a busy
machine. "Greedy" is the search's own start: the best of four passes.

| case | round robin | greedy | search | 20 times the search |
|---|---|---|---|---|
| like `standard` | 34.6 s | 31.1 s, 6 ms | 30.9 s, 11 ms | 30.9 s, 123 ms |
| the same into six empty racks | 39.2 s | 33.4 s | 33.0 s | 32.7 s |
| 20 tenants with an image each | 59.9 s | 26.5 s | 22.4 s | 22.4 s |
| five racks into two | 79.0 s | 78.3 s | 78.3 s | 78.2 s |
| uneven sizes with no slack at all: cases solved | | 0 of 20 | 20 of 20 | 20 of 20 |

So the search gets about 0.03% of the drain's expected time. More buys nothing, except in the last
case, where it also found a packing with 6% fewer bytes.

On the lab, `standard` put 7.18 GB on the core when placed by content and 7.84 GB when dealt round robin
over the racks, against a floor of 6.86 GB. Neither run had an abort. Their times cannot be compared,
because the machine was overloaded during the second.

## A wrong guess: that 200 samples are enough

They tell which guests are alike, but misjudge one guest's private bytes by about a tenth. On
`incompressible` (40 equal guests, two racks into two) the plan sent 21 one way and 19 the other, and
late in the drain one source had a single destination left. Three changes were made together:

- Hosts are asked for up to 250,000 samples in all. They correct each guest's size, and are then
  thinned for the search.
- When destinations are nearly as busy as sources, the score counts how unevenly each source divides
  its bytes among them.
- Replanning at each halving of the drain, which was meant to correct drift, has to guess how far the
  open moves have come. With ten of forty guests in flight that guess can be off by a whole guest, so
  small drains no longer do it.

With two seeds each of the four flows then had ten guests, and the two racks took 2,878 and 2,862 MB,
and 2,860 and 2,875 MB.

## The estimate

A dry run adds up the sampled bytes, 8 bytes for each page's name, 24 kB for each move, the pages
likely to be written again, and 1.2% of headers, at 98% of the cap. Before the terms for moves and
rewritten pages were added, it said 35.5 s for a run of `standard` that took 37.9 s.

It is optimistic in two known ways. A host reports one compression ratio for a guest, though what
crosses is mostly private pages, which may compress less than shared ones: on a mix with ratios of 2.0
and 2.5 it said 21.6 s for 23.8 s. And it leaves out grants and the reserve, which count on a thin cap:
27.0 s for 32.3 s on `clones`.

## The order, and the end of a drain

This section is about small guests. [Large ones](admission.md) led to another order, and another choice among the last moves.

Moves went from those that send most to those that send least. On 27 separate machines that left nine guests that were
nearly all shared pages for the end, all bound for one host, and the uplink idle for 4.7 s of 24.9. Such guests cost hosts
as much as any, so they should move while others fill the uplink. Now the kinds are mixed evenly, and only long moves are
drawn forward. On those machines it gained little (24.2 s, with three aborts), since there the hosts are the limit
throughout. `mixed` was written to show it:

| `mixed`, on a busy machine | over the floor | idle at the end |
|---|---|---|
| most first | 1.128, 1.138 | 0.84, 0.81 s |
| mixed | 1.132, 1.074, 1.070 | 0.11, 0.05, 0.05 s |

The first two versions of that scenario showed nothing: with two destination racks the clones got one to themselves, and
every flow between two racks was already spread over the whole drain.

**The second that `standard` sometimes lost at its end** was both sources' last moves going to one rack, and sharing its
uplink. A lead prefers an order whose rack has no move from it yet, so the busiest rack's orders were put off. Single
runs of seeds 503 and 504, in seconds of idle uplink, of which about 0.5 are always there:

| | 503 | 504 |
|---|---|---|
| before | 1.18 | |
| favour a rack by the number of orders that wait for it | 1.32 | 1.26 |
| and among the last moves, grant most to the one with most left | 0.96 | 1.67 |
| the same, but by the bytes that wait | 0.67 | 0.48 |

Counting orders only put off the few large guests instead of the many small. The last two changes were not timed apart.
