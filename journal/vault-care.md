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
