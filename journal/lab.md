# The lab

## Measuring the cap without hiding an excess or inventing one

The migrator runs at over 99% of the cap, so the measurement has to be better than 1%.

- **Which counter.** A veth device counts an offloaded packet of 64 KiB as one, with one set of headers.
  An HTB class counts each segment's: 100,000,000 bytes of TCP came to 100,737,930, which is the 66
  bytes of each 9,000-byte segment. The classes also keep tenants' traffic apart.
- **Which window.** Samples 10 ms apart give windows of 0.99 s, which hide 1%, or of a little over
  1 s, which invent an excess whenever the sampler wakes late. So each reading is bracketed by the
  clock, only pairs certainly within a second count, and the period is 9.99 ms, so that a hundred of
  them are such a pair. Read through netlink from Python, the widest bracket on a busy machine was 0.2 ms.
  With three racks the sampler took 1% of a core, and 400 Mbps of tenants' traffic 2.5%.

## Striking inside a pause

A pause lasts about 10 ms and the gap between commit and resume far less, so watching logs would miss
both, and the daemon may have no test switches. The guest is ours, and the daemon must wait for its
answers anyway. It withholds one until the lab has struck.

## Cleaning up

The worker that builds a lab has no code for taking it down. A parent that adopts all orphans ends its
descendants and removes their disks, however the worker or the command ended. A namespace of process
ids would do the same with less, but the ids in `lab.json` and in guests' logs would then mean nothing
outside it.

## What it found

- **A mirror that was damaged before the commit.** In a `chaos` with guests an eighth of the size, a
  mirror was corrupted at 30%. Later images used its damaged frames, since only committed images were
  scrubbed, one after another. The other copy was wiped at the end, 15 s after their commit, and two
  guests were lost. Growing logs are now scrubbed too, in random order, and the first damaged frame
  starts a check of everything at full speed.
- **Guests given up on for others' faults.** On an overloaded machine, with up to 32 moves at once,
  guests used up their five overruns of the pause while hosts were failing, and two of six such drains
  ended incomplete. Overruns now count only since the drain's last fault.
- **Resends that no log recorded.** Of 21 random schedules of faults, three cut the power of a whole
  destination rack and had 250 to 2,934 pages cross again with none reported. A log and its mirror were
  synced only before a pause, so both lost up to 3 s of frames that were logged as kept. They are now
  synced every 250 ms. That narrows the gap and does not close it: the last unsynced pages can still
  cross again uncounted. To count them, sources would have to keep the names of what they had sent, as they
  now do ([resends.md](resends.md)).
  At first a batch was also logged as kept only once synced. An independent review undid that, since it
  relaxed all three checkers for every fault, where only this one needs it. The log now has both
  moments, and the audit shows the gap as `uncounted`, and fails it unless the report owns up.
- **Restores across the core for no reason.** In two more, the kernel counted 49 and 67 MB beside the
  logged pages. The host that had failed was its rack's lead, so for a moment no host there could be
  chosen, and guests were restored in other racks. Recovery now waits for the rack's next lead. The
  audit allows for such a restore only if the image's rack may have had no well host with room.
- **A file system that the lab itself corrupted.** A host's disk once needed cleaning, 35 s after a loss
  of power. The old mount can live on in another lab's mount namespace, with a loop device of its own on
  the same file, and write its stale metadata back later. Holding it open corrupted the disk in three
  tries of three. The old device is now cut off from the file.
- **An allowance that was missing from the audit.** A guest that rewrote all its memory nine times put
  13.3 MB on the core beside 297 MB of logged pages, where 12.7 MB was allowed. The rest was the 64-byte
  outlines that a destination sends back for deltas, which now have an allowance of their own.
