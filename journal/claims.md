# Claims are never released

**Problem.** A claim can come to nothing in many ways: the page changes before it is pulled, the move
aborts, the lender overwrites it, the holder dies, its disk is damaged. With an explicit release for
each, any lost message leaves a page that nobody sends.

**Choice.** The index only ever says who was last named. Whoever is disappointed by that host asks all
the others, and then claims the page again, quoting the entry that it was given. The server replaces
the entry only if it is still that one. One path covers every case above, and it runs in every drain,
since lenders overwrite pages all the time. So the path that failures need is never cold.

The entry needs a generation as well as a host. Without it: A says "I do not have it", then claims it
again for another guest and is granted it, and then B's claim "instead of A" succeeds too. The page
would cross twice with nothing having failed. This was found on paper.

**The index is filled by one mechanism too.** A server collects a share from every live host whenever
the share is new to it. At the start of a gang that brings in the pages of the guests that already run
there. After a failure it brings in the vaults, the mirrors and the pulls in flight. Having hosts push
instead was dropped: a host that misses a view cannot know which shares were emptied meanwhile.

**Counting resends.** Whoever pulls a page after a failure often cannot know whether it had crossed
before: the first holder may have died a moment before or after it arrived, and the server that knew
may be gone too. Counters at the server or the claimant are wrong in both directions under double
faults. So nothing is counted as it happens. Each frame of the vault records how its pages came, and a
gang in which anything failed ends with a tally of the names that lie in two frames that crossed. Pages
that were sent but never reached the rack's keeping are counted apart, by the source, as lost in flight.
