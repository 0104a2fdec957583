# Queues follow the daemon's memory

**The problem.** A daemon that is over its `daemon_memory` disconnects the hosts that add to it. But honest work had fixed bounds, whose sum had nothing to do with that setting.
From 96 to 320 MiB, daemons [cut off honest hosts](check-of-the-fast-drain.md), and pages crossed twice. Eight moves into one host could have passed the default too.

| what | its bound, MiB |
|---|---|
| open offers, at both ends; pages that wait for QEMU to start | 128; 128, for each move |
| a log's queue; frames that its mirror lacks; frames last read | 48; 64; 32, for each drain |
| calls that wait, such as a mirror's frames; replies to fetches | 64; 128, for each neighbour |
| a source's bases | 32, and 8 for each move |

| option | outcome |
|---|---|
| resolve one offer at a time within 128 MiB of the limit | Built first. It left all other rows unbounded |
| scale each bound by `daemon_memory` | The sum still grows with the moves, drains and neighbours, and ignores the index |
| one pool for the host, from which each queue takes | A frozen source or a slow disk would keep the pool from all other moves |
| **each queue may hold an eighth of what is free** | Chosen. Switches share a buffer in this way. No queue waits for another, and whatever else grows shrinks them all |

*Free* leaves out 96 MiB for what never waits: one offer of each move, one reply to each neighbour, and the pools' jobs.
With the default an eighth is over 100 MiB, so little changes there. At 96 MiB every queue is at its floor of 2 MiB.

The hashes and the index do not shrink. At first they were put at 128 bytes for each page, which a host that was filled with 8 GiB of distinct pages [passed](bugs/staged-drain-aborts-at-the-least-daemon-memory.md).

| for each page that arrives | bytes, at most |
|---|---|
| its hashes, and its tracking | 50 |
| where the page cache has it | 17 |
| the host's own index, in a table that has just doubled | 64 |
| the rack's index, likewise | 44 |
| the record of its crossing, and a neighbour's | 16 |

So the daemon refuses to start with less than 60 MiB and 1/20 of `memory`. Under 1 GiB of `memory` it stays at 80 MiB and 1/32, at which `tests/e2e/test_daemon_memory.py` runs.
A daemon whose `daemon_memory` was set between the old least value and the new needs a higher one when it is upgraded.

Each further drain used to add its own tables of the running guests. [Now they share them.](resident-index.md)
