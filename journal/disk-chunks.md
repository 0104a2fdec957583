# Local files as chunks

**The problem.** Files crossed in pieces of 32 MiB, each through the pages' path and on a connection of its own ([local-disks.md](local-disks.md)). That had four faults:

- a retry began with an empty file;
- a written disk was not deduplicated, and a base only up to 2 GiB;
- no end knew what the copy held, so there was no root to compare in a pause;
- a round in a pause would have needed a TLS handshake.

## The path

| option | why not, or why |
|---|---|
| Keep the pieces, and add a table of digests beside them | Pages are deduplicated through a cache of their contents, which would grow with the disks. The index would have 12.5 billion entries for 1,280 guests of 40 GB |
| The source remembers a checksum of each 4 KiB block, and sends the changed ones | It saves one round trip, but takes three to five times the memory, and does nothing for a copy that an earlier attempt has left |
| **Offer 64 KiB chunks by their digests. The destination pulls, with signatures of the blocks that it has** | One exchange serves the bulk, rounds, retries, stagings and returns. It shares the codecs, the connections, the cap and the index with pages. Chosen |

A chunk's digest is the SHA-256 of its 16 blocks' digests, so one pass of the multi-buffer hash gives both. Both ends use direct I/O: QEMU's own direct writes can leave the kernel's cache stale.

## Hints

A copy has a hidden name from its first byte, so it outlasts any crash. Nothing is believed about it. Each chunk with data starts as *unknown*, and is read and hashed when the source offers that place.
A seal fails while one is unknown. So there is no record to keep right, and no pass over the hint before the copy.

| question | answer, and what lost |
|---|---|
| When does a hint go? | When the ledger says that its gang has ended. An age would have to outlast a staging of 30 days. At first the leader's list of gangs decided, but a new leader may not know of a staging yet |
| Can a hint be a live disk? | A crash can leave it as a second name of one. So a hint is reused only if it has one name, no writer, and root alone can open it |
| Is a staged base given its name? | No, although that would save the drain two reads. If the source's base changed before the drain, the staging itself would have made the destination refuse the domain |
| Does a return write into the old copy? | No. That is the last copy if the other host dies in the move. It is only read, at the cost of its room once more |
| Who may compare blocks with an old copy? | Only the host that the disk went to. Signatures let a sender test its guesses at a block |
| Does the destination remember a staged file's digests? | No. It would save one of the staged drain's three reads, but would trust a file that has lain there for days |

## Sharing in the rack

Chunks are claimed in the pages' index, under fingerprints of their own. No host keeps a second copy: it reads a chunk from the file that it came for, and hashes it, since the guest may run there by then.
A chunk that has been overwritten crosses again, and the drain reports those bytes. What a guest writes during its move is not claimed, since a round must not wait for a neighbour.

**A wrong first design.** A fetch named chunks by their digests, as proof that a source had offered them. But any host can answer a claim with its own name. It would have been sent the digests, and could then have fetched the chunks.
A fetch now has fingerprints, and proofs that are good for one asker and one holder.

A rebuilt shard of the index at first had no chunks, so they [crossed again uncounted](bugs/chunks-cross-again-uncounted.md).

## The plan

Files are not sampled. A plan assumes that 45% of their bytes cross, since zstd left 42% of twelve installed systems, and that a base crosses into each rack once.

## Measurements

`bench/libvirt/disk-speed` copies one shut-off raw disk under a cap of 80 Gbps. Both hosts use one disk, so `dd` reads and writes it too. These are single runs of f17a75e6 on an idle machine.

| disk | `dd` | the copy | with both ends' second read | CPU at each end | the larger daemon |
|---|---|---|---|---|---|
| 2 GiB | 1,073 MB/s | 916 MB/s, 85% | 4.4 s | 7.3 s, 5.8 s | 119 MiB |
| 8 GiB | 1,213 MB/s | 970 MB/s, 80% | 15.7 s | 27.6 s, 21.8 s | 127 MiB |

Batches have 2 MiB, and a file has 12 open at once. No other sizes were tried.

`scenarios/local-disks.toml` at 2 Gbps, in single runs on the same machine. All five hosts and the store share its one disk.

| commit | | seconds | across the core | |
|---|---|---|---|---|
| f17a75e6 | `virsh migrate --copy-storage-inc` | 68.5 | 16.85 GB | |
| f17a75e6 | Gangway, with chunks shared in the rack | 33.1 | 6.32 GB | The floor is 24.0 s. The uplink stood idle for 7.9 s: twice in the middle, and at both ends |
| 7dd0bc7c | staged 10 s before | did not finish | 0.28 GB, after 6.25 GB | Five pauses were late, and a retry was [wrongly refused](running-disks.md). The first guest was handed over after 12 s |

**A staged drain misses its target of a fifth of the time.** It reads each disk three times: the source's file, the hint, and the source's frozen file. That is about 40 GB here, from one disk.
The source's two reads can go only if a staging leaves a bitmap in QEMU.

A running domain's bases are compared while its disks cross, and not before. What that gains was not measured by itself.

## Pauses waited behind the copy

[disk-queue.md](disk-queue.md) has replaced this trial.

A last round with nothing to send has taken 235 ms. A host keeps up to 16 reads or writes of 2 MiB in its disk's queue, also for moves that have just ended, and a pause's I/O may wait behind them.
A patch, kept in af899520, allows 2. Each row is one run of `local-disks`, whose limit is 300 ms.

| large I/Os | seconds | median pause | the five longest, ms |
|---|---|---|---|
| 16 | 36.5 | 160 ms | 582, 603, 618, 644, 664 |
| 2 | 35.1 | 264 ms | 267, 295, 300, 308, 424 |

One run cannot tell them apart, and neither keeps the limit. On a busy machine the patch copied at 75% of `dd`'s speed, where 16 had reached 92%. So it is not in use. It needs repeated runs, with a disk for each host.
