# A disk's queue, and the pause

**The problem.** All nine runs of `local-disks` broke the limit of 300 ms, by up to 754 ms. The time went after the root had been sent, where a pause can no longer be cancelled.
The suspects were two syncs of directories, the store's write, and QEMU as it takes its disks up.

## What it was

None of them alone. `strace` of one move showed that a pause makes dozens of small requests, one after the other. Each round reads an overlay's 40 tables twice, eight in a row for each thread, and a pause has two or three rounds.
On an idle disk each takes 0.3 ms. Beside bulk requests of 2 MiB it takes this long, in single runs on a machine that was also building:

| bulk reads at once | their speed | a read of 4 KiB, median | a write and its sync |
|---|---|---|---|
| 16, as each host had | 2,279 MB/s | 21.4 ms | 20.3 ms |
| 4 | 1,848 MB/s | 11.4 ms | 21.3 ms |
| 2 | 2,006 MB/s | 5.4 ms | 17.0 ms |
| 1 | 1,853 MB/s | 0.5 ms | 1.1 ms |

Copies are held to the cap, but a source's last check of a disk is not. It begins at the handover, so probably each move filled the queue for the pause of the next.
A wrong guess was that syncs flush much cached data. After 800 MB of direct writes a sync took under 3 ms.

## The options

| option | why not, or why |
|---|---|
| Take the syncs out of the pause | They are two requests of many, and each keeps a stale or torn disk from booting after a loss of power |
| Begin a pause only after a quick sync | Three quick rounds were required already. The next check begins whenever it likes |
| A fixed queue of two requests (af899520) | Its median was 264 ms. It would also starve storage that is slow but parallel |
| `ioprio_set` | It needs a scheduler that heeds it, and does nothing for requests that the device has already |
| Hash the tables that a look has read, and do not read them again | It would halve a round's reads, but touches the argument that no write is missed. Not built |
| **A window that follows the latency, a hold in the pause, and rounds that read side by side** | Chosen |

The window of each file system is between 4 and 32 MiB. It shrinks while requests take over 3 ms and over twice their best time. So hosts that share a disk give way to each other, and to guests.
Both ends of a pause hold their first copies and checks back, for at most a second. Later rounds bypass both the window and the hold, since a pause may be waiting for one.

## Measurements

Single runs of `local-disks` at 2 Gbps on an idle machine, where five hosts and the store share one disk. The floor is 24.0 s. The versions did not alternate, and the three changes were timed only together.

| version | seconds | median and longest pause, ms | aborts |
|---|---|---|---|
| before, the four runs that finished | 33.1, 35.1, 36.5, 38.0 | 160 to 264, and 424 to 754 | up to 1 |
| the three changes, with a window of at least 2 MiB | 39.4, 36.7, 42.4 | 131/231, 122/171, 125/234 | 0 |
| **at least 4 MiB** | 31.8, 37.2, 34.5 | 127/247, 128/161, 103/256 | 0 |
| at least 8 MiB | 37.1 | 112/208 | 0 |
| staged: before | 18.0 | 193/344 | 1 |
| staged: 2 MiB | 20.8 | 129/167 | 0 |
| staged: **4 MiB** | 20.2 | 138/223 | 0 |
| `virsh migrate --copy-storage-inc` | 68.5, 69.2 | 138/315, 120/145 | |

With one batch at a time, the uplink was idle for 10 to 13 s in the middle of the drain, where it had been 4. Two batches won most of that back. That least size was chosen on the single runs of 31.8 and 37.1 s, so 8 MiB may be as good.
The run of 42.4 s failed its audit, for [a count of resends](bugs/chunks-cross-again-uncounted.md). Every other audit passed. The plan of the last staged run said 21.6 s, but its speed of 600 MB/s was picked with this lab in view.

## The aims that are missed

The drain is 1.8 to 2.2 times as fast as virsh, so twice is not met in every run. It takes 1.3 to 1.6 times its floor, not 1.25. By an estimate, this lab's one disk has to carry 43 GB: the copies' reads and writes, the neighbours' fetches, and the checks. At the 2.3 GB/s that `dd` reads and writes there, that is 19 s.

A staged drain takes over half the time, not a fifth. It reads 13 GB three times: the source's file, the hint, and the frozen file. The promises require the last two, which alone take over 11 s here. A fifth would be 7 s.

## What else ran

- **XFS**, on libvirt 11.3, with the window of 2 MiB: all 132 tests of running and staged disks, with each crash, stop and full disk at each step. One failed, since it destroyed its domain in the middle of its own write. It now waits for that write.
- **Debian 12**, from its packages, boots from an overlay and writes, syncs and trims while it moves there and back. `e2fsck`, its synced files and its packages' checksums were clean, in two runs of `test_stock_guest_disk.py`.
  Its first move stood still for 10 s, while both ends read a sparse base of 2 GiB. A digest now skips holes; that gain was not timed.
- **ext4**, on libvirt 9.0, at 722371d0: all 132 tests of faults, endings, unseen writes and shared chunks passed.
