# Whose staged pages are

**The problem.** A host kept staged pages as one heap, by fingerprint. Nothing knew whose they were, what they cost, or whether they were still there.
So they [stayed shared after an isolation](bugs/staged-pages-stay-shared-after-isolation.md), [grew with each round](bugs/repeated-staging-outgrows-daemon-memory.md),
[starved their drain](bugs/staged-drain-aborts-at-the-least-daemon-memory.md), and [were called staged when erased](bugs/stage-exits-0-although-a-guests-pages-were-erased.md).

Only the last option was built.

| option | why not |
|---|---|
| Cancel a staging when one of its guests is isolated | All other guests' pages would cross twice |
| One log for each guest | Common pages would be stored and indexed once for each guest |
| Erase a page as soon as it is outdated | One that comes back would cross twice, even with ample room |
| Raise the least `daemon_memory` | A daemon that ran before an upgrade would not start |
| **Each guest has a list of its pages, in the same log. A sweep erases what no list has** | Kept |

A sweep runs when a guest is withdrawn, or when disk or memory is short. It copies what is left of a mixed frame, and punches holes.

**The coordinator asks, and stores nothing.** Only it knows the labels, and only the hosts know what earlier plans left with them. So it lists each host's guests, and names those that have been isolated since.
A guest's list leaves the disk after its pages, so a host that restarts in a sweep is told again.

**The budget** is `daemon_memory`, less 64 MiB and 1/32 of `memory`. Three quarters are for pages: 50 bytes each, 200 for a frame, and 8 for each page of a guest.
Those are sums of the structures' sizes; the daemon grew by about 45 bytes a page. The other quarter bounds the record of crossings, whose older part a count then reads from the disk.

**What it costs.**

- At the least `daemon_memory` a host stages about 700 MiB. The default holds a third more than the host's `memory`.
- An erased page that comes back crosses again, as a counted resend. A withdrawal erases other guests' outdated pages too, since no list has those.
- The lists take 0.2% of the guests' memory on disk.
- A source that has staged more than its own budget can list confirms nothing, so after a destination's failure the count says "at least".
- No sweep of over 1 GiB has been timed. Reads of staged pages wait while a withdrawal marks the pages that stay.
