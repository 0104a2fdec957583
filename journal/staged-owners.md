# Whose staged pages are

**The problem.** A host kept staged pages as one heap, by fingerprint. Nothing knew whose they were, what they cost, or whether they were still there.
So they [stayed shared after an isolation](bugs/staged-pages-stay-shared-after-isolation.md), [grew with each round](bugs/repeated-staging-outgrows-daemon-memory.md),
[starved their drain](bugs/staged-drain-aborts-at-the-least-daemon-memory.md), and [were called staged when erased](bugs/stage-exits-0-although-a-guests-pages-were-erased.md).

| option | why not |
|---|---|
| Cancel a staging when one of its guests is isolated | All other guests' pages would cross twice |
| One log for each guest | Common pages would be stored and indexed once for each guest |
| Erase a page as soon as it is outdated | One that comes back would cross twice, even with ample room |
| Erase outdated pages when room is short | Built first: a daemon stayed at 36 to 43 MiB for 22 full rounds. But pages then crossed twice with no failure, against promise 5 |
| Only raise the least `daemon_memory` | Repeats outgrow any value |
| **Each guest has a list of all its versions of pages, in the same log. A sweep erases what no list has** | Kept |

A sweep runs when a guest is withdrawn, or to drop the index of an erased log. It copies what is left of a mixed frame, and punches holes.

**The coordinator asks, and stores nothing.** Only it knows the labels, and only the hosts know what earlier plans left with them. So it lists each host's guests, and names those that have been isolated since.
A guest's list leaves the disk after its pages, so a host that restarts in a sweep is told again.

**The budget** is `daemon_memory`, less [what a drain needs](daemon-memory.md). A staged page counts as 22 bytes, a frame as 200, an entry of the rack's index as 44, and one of a list or a record as 8.
Each is counted on the host that holds it. So a pass asks all hosts of the rack after every 64 MiB, and stops when one is at its budget.

**What it costs.**

- At the least `daemon_memory` a host stages under 1 GiB, and no guest of 8 GiB or more. The default holds 40 GiB and half of the host's `memory`, by arithmetic.
- Outdated pages use the budget up. A repeat then brings nothing up to date, until the staging is cancelled and begun again.
- A withdrawn page crosses again if another guest has it too. That is what hides it.
- The lists take 0.2% of the guests' memory on disk.
- No sweep of over 1 GiB has been timed. Reads of staged pages wait while a withdrawal marks the pages that stay.
