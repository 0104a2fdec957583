# Resuming a guest before its image is synced

## The problem

The first design synced the image on two disks inside the pause. A disk that was slow to sync held pauses for
up to 0.9 s, and a disk whose every sync takes a second allowed no move at all under a limit of 300 ms.

So the guest now resumes first, and the move is reported committed later. That opens a gap, in which the guest
runs and overwrites the memory that its image must hold. The question was what each crash in that gap means.

## Where the image's last frames are kept

At the resume, some frames are only in the destination daemon's queue. If that daemon is killed, the guest runs
on and those frames are gone.

| option | in the pause | loses the image when | verdict |
|---|---|---|---|
| wait until the frames are written, but not synced | a write to the disk | never, while the guest lives | no: a disk that is slow to sync is often slow to write |
| wait until the mirror has them in memory | a round trip to a third host, behind its backlog | both daemons are killed, as when a rack is upgraded | no: the pause would depend on the mirror, and two kills are a covered fault |
| send them again from the source's paused copy | nothing | the source is lost too | no: it needs a second kind of transfer, into the vault alone, that runs only after rare faults |
| **copy them to the guest's folder on the tmpfs** | one write to memory, beside the verification | never, while the guest lives | chosen |

These were weighed by argument; only the last was built. It has one short invariant: **as long as the guest runs
at the destination, that host has all of its image**. Written frames outlive the daemon in the kernel, and
unwritten ones in the tmpfs. Both are lost only with the power, and then the guest is lost too.

Only the frames of this image are copied, not the whole queue, which all moves to the host share. The preparation
before the pause waits for the writes so far, so those frames are the last round's and the pause's.

## What a lost destination means

If the destination's copy dies before the commit, the source's paused copy is exactly the image at the pause. The
record therefore goes back to the source, the move is aborted, and the guest is reported as restored. Nothing is
copied, and everything after that is the ordinary recovery of a guest at its source. A guest with a writable disk
is rebooted instead, as it would be after the commit.

The ledger's first fact used to be that a record never again names an instance that it has stopped naming. It still
holds, because the record names the paused copy all through the gap.

If both ends lose power, a mirror may well have the whole image, and the guest still goes back to its previous
one. To use the new image would need a restore from an uncommitted image, and a move that stays open across it. We
left that out: nobody had been told that this image was saved.

## How the gap is recorded

The record's `image` becomes the new image at the handover, with no host that has it. The old one moves to
`uncommitted.previous_image`. The other way round, with the new image set aside, would have left readers such as
`export-image` unchanged. But repair, placement and the permission to read would each have needed a second path, and
those are what finish an image after a fault. This way they treat it as any image that is short of copies.

Without a fault they must stay away, since a repair reads and hashes the whole image. So the hosts are first
only `replicas`, and become `wanted` when the destination's own sync has failed, or its daemon has.

A move's outcome is written only at its end. An outcome "handed over" would have made every reader of moves deal with a
record that changes.

The gap belongs to the guest and not to the drain. A cancelled drain, or one whose rack has no disk left, ends as
not safe, and the move goes on waiting. No timeout ever gives up a paused copy.

One case has no good ending: the destination's disk is damaged in a frame that no mirror has yet. The guest runs,
and its image can never be whole. The move is aborted, and the guest stays where it is.

## Figures

`busy-hosts` with guests of 3 GiB, one run each, on a machine that was busy with other work:

| | median pause | worst pause | from handover to commit |
|---|---|---|---|
| ordinary disks | 30 ms | 40 ms | 187 to 210 ms |
| every sync in the destination rack takes 1 s | 21 ms | 28 ms | 1,015 to 1,020 ms |

The difference between the pauses is noise. With ordinary disks the gap includes the source's reading of its whole paused copy.

## What the checks found

- The simulator: a coordinator that had missed a move's opening withdrew its order, saw no open move and no outcome, and
  wrote a tombstone for a move in the gap. The move then had two outcomes.
- The simulator: the mirror made its copy whole, so the destination, which was away, was dropped from the image's
  hosts. The mirror then came back with an empty disk. The destination now stays until the commit.
- The simulator: a source that restarted with no paused copy never said so, and the commit waited for its check for ever.
- The simulator, in 2 of 55,000 seeds: the destination's daemon and its guest both died, and the image could not be made whole.
  The new daemon reported the lost image before it reported the death. That aborted the move with "the guest keeps running", and gave up the
  paused instance that the guest needed. The destination now reports a lost image only while the guest's process is alive.
  A guest that dies while that report is in flight is still restored from its previous image, as it would be a moment later.
- The simulator, in 1 of 55,000 seeds: a mirror had space for a typical image of the guest (0.3 of its memory), but not for the real one.
  Its writes failed and its free space did not fall, so the coordinator never chose another host, and the drain never ended.
  A vault now reports no free space while its disk refuses a write. A larger estimate would only have moved the gap.
  That mend changes the seed's story from its first full disk, so it was also tried switched on only after 60 s. The stuck drain ended 2 s later.
- Reading the code: three syncs that had nothing to do with the image could still delay a move. Two were of files in
  `run_dir`, one of them on the daemon's only loop. The third was of the vault's directory, before a log's first write.
- A wrong guess: that a source whose daemon has restarted cannot check its paused copy, since the digests are gone. It can
  hash the copy again and compare the root, if the record has the digest of the device state.

The exploration grew from 2,086,664 states to 4,568,737 for two moves and two crashes. Modelled as requests that stay
in flight for ever, the two new reports made it too large to finish in minutes. They are now steps that may happen at any
time, which allows all the same orders and more.

Two planted bugs guard the design: `commit-before-the-sync`, which the exploration, the simulator and the lab each catch,
and `forget-the-unwritten-frames`, which the simulator catches in 10 of 300 seeds.
