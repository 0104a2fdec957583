# A vault that is full, or of the real size

An independent review found three defects. No test had met them, since every test's vault was small and every full
disk emptied by itself.

## A full vault was never reclaimed

Trimming a log first waited for its queue of writes, and on a full disk that fails. Now it drops the queued frames that
no image needs, shortens the file and then punches holes. A removed log is first cut to nothing, since a reader that
still has it open would keep its space. Garbage is collected before repairs, which may need the room.

Reclaiming during the drain was not built. Any frame may still be given to a later image, on the writer or through its
mirror, so both would have to agree on what is dead. A full host drops out of the drain instead.

The simulator now draws a disk with little room left, and requires at the end that no vault holds anything but its
images' frames. That check found two more defects in its first 400 seeds:

- In 7, a host kept a dropped image for good. It was told once, and the message was lost. So a deleted guest's memory
  could stay on a disk. Hosts now also read their duties every minute.
- In 1, a drain refused a guest though a host had room. The plan took the next host as the mirror even if its disk was
  full, while the writer goes on to the one after.

## Scrubbing

The documents said "every few seconds". At 16 MB/s a pass over 45 GB takes 47 minutes, and the code had three faults
that only show at that length. Any reclaim ended the pass, which counted as done. An image that was committed during
the pass waited six hours for its first, since the ten minutes of youth were over by then. And the same task looked
for finished drains, so nothing was reclaimed until the pass ended.

Now a frame that cannot be read is looked up again, and the pass goes on if it was rightly reclaimed. Each new image
is owed a whole pass. That one runs at 128 MB/s once the drain is over. Going faster during the drain was rejected: the
disk is then taking 1 GB/s, and the source still has the guest. Starting the pass afresh when a drain ends was rejected
too, since drains in a row would keep it from ever ending.

## A restart

A restarted daemon read each frame's label, one after another, and the rack's index waited for its answer.

| option | |
|---|---|
| join the rack only after listing | a host that is away for over a second has all its images copied elsewhere |
| a second file with the labels | 180 MB to read, and quick. But another format, and another file to sync in step with the log |
| **list 16 segments at once, and let nobody wait for it** | the log's other replica announces the same pages meanwhile |

The last was built. The index's servers ask the host again when it has finished. The count of resends waits for it.

Working that out showed a second stall. A host that joins takes its shares of the index back, and all claims wait while
it fills them: some 36 million names at the real size. A host that joins during a drain now serves no shares, unless
half of the rack has done so.

`bench/vault_restart.cc` times small moves to one host while a neighbour comes back. Frames have 128 KiB and 64 names;
those of a drain into four hosts had twice that, so this is twice their number. Reads are direct, so no cache of this
machine helps. One run each, on a busy machine, with all five hosts on one thread:

| | frames | listing | the longest move (0.1 s before) |
|---|---|---|---|
| one label at a time, waited for; 45 GB, labels only on disk | 343,324 | | 63.8 s |
| as built; the same | 343,324 | 11.9 s | 2.0 s |
| as built; 15 GB, all on disk | 114,442 | 5.4 s | 1.0 s |

The first row is the present code with the old behaviour put back. There was no room for 45 GB written in full.

A wrong guess: that the disk would be the limit, and that the work on the loop would not matter. Putting 22 million
names in tables takes seconds, and at first the listing and the servers' questions took the loop for so long at a time
that one move took 4 s. Both now go in small steps.

**The host whose mirror restarted** sends its whole log to another: about 20 s at the real size, by arithmetic. At first
it sent the frames in order, so moves to that host stood still for all that time. We could have gone on with the restarted
mirror from its last synced frame, but it would have to show that its disk is the same, and that does not help when a
mirror is lost for good. Instead new frames now overtake the backlog. That is possible only because a pause no longer waits
for a sync: pages flow and guests resume, and only the report "committed" waits for the backlog.

## The rules in full

[docs/vault.md](../lab/emulated-guests.md#maintenance) has their outline.

`agent/images/vault_reconciler.cc` asks the ledger which replicas this host must hold, and passes the answer to
`ImageRepairer`, `Scrubber` and `VaultGc`. It asks when the coordinator tells it to, every 3 s during a drain,
and otherwise every minute. The coordinator chooses the holders (`control/recover/image_replicas.cc`).

- **Repair.** A host that should hold an image reads each frame, and fetches from another holder any
  that is missing or damaged. That is how a lost replica is rebuilt, how damage is repaired, and how a
  host with an old or empty disk catches up. Two replicas that are damaged in different frames
  repair each other. If any frame was fetched, the host then hashes the whole replica, which counts only if it matches
  the root. If it does not match, the host looks for a holder whose replica does (`replication/repairing_reader.cc`).
- **Scrubbing.** Each host reads its images, and all of the logs that are still growing, in random order.
  Passes follow each other during a drain and for ten minutes after, and then come six hours apart. They read
  16 MB/s, and at most 500 frames a second. Once the drain is over they read eight times as fast, until every new
  image has had a whole pass.
  At the first damaged frame the host checks everything at full speed. So it does when an export meets one, or another host's repair (at most every 10 minutes).
  A growing log and its mirror repair each other,
  so that a new image does not begin with a damaged replica.
- **Garbage collection.** When a drain has finished, frames that no image needs are punched out of the file, and a
  log with no image is deleted. Nothing is moved or rewritten, so a crash can only leave garbage behind.
- **A full disk.** Frames that the disk refuses stay in memory and are tried again. Meanwhile moves to
  that host abort, and a mirror that is full is replaced. When the drain ends, the refused frames that no image needs
  are dropped, and garbage is collected without any write to the log. Until then nothing of that drain is
  collected, because a later image may use any of its frames. A replica with a frame that is only in memory does not count.
- **A disk that fails under a live daemon.** A disk has *failed* while it returns errors other than "full", and for 5 s after the last.
  It has also failed while a read, write or sync has taken over 10 s. A disk that has lately finished a call that slow gets twice
  as long, up to 2 minutes. An idle disk is probed every 20 s. The host says so in its record, and `gangway host list` shows `FAILED`.
  Moves to it abort, a log that it mirrors goes to another host, and its replicas are made again elsewhere. Until those are whole it keeps its
  own and serves what it can read, also from a read-only disk. A frame that cannot be read now never counts as damaged. (`vault/disk.h`)
- **A failed sync.** The kernel may have dropped what it held. So each frame that was not yet synced is read back, checked and written
  again, before any sync of that log succeeds. A frame that has gone is repaired like any other.
- **A file that is removed or replaced** is noticed at the next sync, scrubbing pass or probe, and its frames are fetched again.
- **A restart during a drain.** The daemon lists the drain's logs, 16 segments at a time, to learn which pages
  it has. Its rack waits at most a second for that, and the index learns of the rest later. The restarted host
  serves no shard of the index until the drain is over, so no shard has to be rebuilt a second time. It also
  reads all its images, at full speed. The host that it mirrored sends its whole log to a new mirror, which
  takes about a second for each gigabyte. New frames go first, so moves to that host go on and their guests
  resume. Only their commits wait for the older frames.

A host that was to have a replica is not forgotten until `copies` others have one. If a copy inside the rack takes over 10 s, plus a second for each 20 MB of the guest, one more host is asked, up to twice.
A guest's previous image is rebuilt too while its move is uncommitted.

**Rebuilds and restores go before a drain.** While one is under way on a host, moves in their first round send little to that host, or to a host that it
mirrors. Its disk writes the rebuild's frames first, unless a paused guest is waiting. On an uplink they [go first too](../docs/cap.md). A copy from another rack never holds up
a rebuild from a neighbour.

An off-rack replica's new holder makes each frame anew, and pads it to its old size. After a failure a frame is copied as it is. Logs are written with direct I/O if the file system supports it.

Nearly every frame has a page that is still needed. So the image of a guest of 1 GiB that compresses to half took 487 MB while it wrote 2 MB/s, and 848 MB at 500 MB/s.
