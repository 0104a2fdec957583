# Memory that a guest has never touched

**The problem.** [An idle guest's pause grew with its size](bugs/untouched-memory-lengthens-the-pause.md), and so did its move and the daemons' memory. The aim is that a guest of 1 TiB that has used 1 GiB costs about as much as one of 1 GiB.

The report named the scan, which was a third of the pause. Reading the code showed that nearly everything walked all pages:

| what | its size for 1 TiB | now |
|---|---|---|
| the tags of empty pages, in each scan | 4 GiB read | the table has a bit for each page that is not zero, and a flag for each 128 MiB |
| the root: one hash over all branches, at both ends | 128 MiB hashed | a tree, whose parts of zeros are left out |
| each union or count of a set of pages, a dozen in a pause | 32 MiB | `PageSet` has bits only for the 128 MiB that are partly in it |
| a scan's jobs | 4,096 | slices that were empty last time are joined, up to 64 GiB |
| sweeps, spot checks, the first hashing, surveys, staging | a word of `pagemap` for each page | `UsedMemory` asks where each hole ends: `PAGEMAP_SCAN`, or `SEEK_DATA` for shared memory |
| the tables | 16 GiB in each daemon | mapped, and touched only near used pages |
| the first round | a call for each page, on the loop | runs of zeros are dropped at once |

**Promise 1.** What a pause may skip has not changed. Every scan still covers all addresses, and a sweep still skips a chunk only if the kernel calls it a hole and its hashes are those of zeros.
One thing is new: a page that is mapped to the kernel's page of zeros counts as a hole in a sweep, as it did in a scan.

## Figures

Idle domains under software emulation, on three cores of a shared machine, with three moves each. The guests with plain and shared memory had 128 MiB in use. Old is `b2a3326a`, which also read QEMU's stream.
The two were run one after the other, and the changes were not timed one by one.

| memory | old pause, ms | new pause, ms | old move, s | new move, s | daemon's peak, MiB: old, new |
|---|---|---|---|---|---|
| 1 GiB | 40 to 47 | 36 to 47 | 1.3 to 1.7 | 1.4 to 1.6 | 342, 303 |
| 32 GiB | 79 to 92 | 40 to 48 | 4.1 to 4.6 | 1.2 to 1.4 | 1,084, 307 |
| 96 GiB | 137 to 175 | 34 to 40 | 9.3 to 58 | 1.1 to 1.5 | 2,057, 307 |
| 1 GiB unplugged | | 36 to 51 | | 1.0 to 1.1 | 75 |
| 960 GiB unplugged | | 33 to 51 | | 1.1 to 1.2 | 94 |
| 1 GiB shared, in nine moves | | 60 to 121 | | 1.3 to 1.7 | 311 |
| 256 GiB shared | | 84 to 114 | | 1.6 | 311 |

## Choices

- **The root changed its form**, since no flat hash can skip zeros. Images and records of older releases have the old one, so a stored root is compared with both. A field for the form would have been one more thing to get wrong.
- **Joining scan slices by the table** was the first idea. But memory that is touched and zero has page tables, which would then be walked by one thread. So the kernel's last answer decides.
- **Before Linux 6.7** `pagemap` has a word for each page, and nothing skips holes. Comparing the pages found with the mapping's `Rss` could show that the rest is empty. It was not built, since it would make the promise rest on a count that swap and merging change meanwhile.

**What a measurement showed by mistake.** It wrote into the unplugged part of a virtio-mem device, which a guest must not do. The destination's QEMU discards that part as it loads, so the move aborts, as it did before.
