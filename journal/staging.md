# Staging on the hosts

## The problem

At a fixed cap a drain is within a tenth of its floor: `scenarios/domains.toml` takes 90.7 s at 1 Gbps, where the floor is 84 s. Only sending pages earlier can shorten the window.
The aim was a fifth of that time, for at most 1.2 times the bytes in all. [staging-control.md](staging-control.md) has the coordinator's side.

## The roofline

A minute after their staging, those guests have about 0.6 GB to send, which is 5 s at the cap. But 27 GB must still be read from disk, decrypted, decompressed, hashed and written into new processes, and QEMU
still streams all memory to its own host. So a staged drain should take about as long as an unstaged one at 20 Gbps, which the cores limit to 12 or 13 s.

A profile of one such drain, of 12.8 s, agrees. The disk, which all hosts share, gave 15 GB, at 2 GB/s for half of the time. Of the machine's time, the daemons took 22% in the kernel, 12% in zstd,
9% in their own code, and 7% to hash and decrypt. A quarter was idle, mostly waiting for that disk or at the drain's ends.

## The choices

| question | chosen | not chosen, and why |
|---|---|---|
| Where do the pages lie? | In an ordinary log of the vault, whose id marks it as staged. Keys, listing and erasure were there already | A store of its own would repeat all three. A mirror would double the disk, for a hint |
| Which host has a shared page? | Each that needs it. It must fetch and hash the page anyway, and its drain then makes no claim | Only the host that pulled it: less disk, but fetches in the window |
| Whose hashes does a source use? | Its own, for the length of a pass | The guest's table needs the guest's lock, which surveys and moves would wait for |
| Which codec on disk? | zstd | LZ4 would save some 8% of the machine, and read a quarter more from a disk that is already waited for. That is an estimate: it was not built |
| When does a staging give up its disk? | Whenever the disk is nearly full | Only for a drain: but restores, repairs and the host itself need the disk too |

### The size of a frame

A read costs whole frames, and a frame is padded to 4 KiB. These are byte counts from one run each, of staging and drain together. The first pair is `domains.toml` with emulated guests of 96 MiB,
and the second has four Linux guests.

| pages in a frame | stored, MB | read, MB | Linux: stored, MB | read, MB |
|---|---|---|---|---|
| 4 | 926 | 1,282 | 180 | 332 |
| **16** | 760 | 1,432 | 144 | 375 |
| 64 | 719 | 2,156 | 134 | 649 |
| 256, as a pull arrives | 720 | 3,538 | | |

### Pages that keep changing

The first guess was that hot pages had to be found well, to keep within 1.2 times the bytes. They need not. A hot page of `domains.toml` is written every 11 to 36 s, so a short look misses most, and yet the total is 1.04 times.
And the two errors differ: a page that is staged in vain costs bytes in the afternoon, but one that is wrongly left out costs time in the window.

For four Linux guests, a least time of 0, 1 and 10 s between the two looks left out 18.0, 18.7 and 21.6 MB of about 460, and the staging sent 94, 93 and 95 MB. So the wait hardly matters while the cap
spaces the looks. It is 1 s, for guests that are sent at once.

### Deltas against the staged version

A changed page's staged version lies in a frame that the move reads anyway. It is put into the new instance first, and the ordinary delta does the rest.
The database guest's move, in single runs on a busy machine, sent 6.5 MB without that and 4.6 with it after a minute, and 11.2 and 6.0 MB after ten. After thirty minutes only 15% of its pages still went as deltas.

## The result

    gangway-lab run scenarios/domains.toml --seed 1001 --stage 60s --stage-cap 5Gbps -- --cap 1Gbps

Seeds 1001 to 1003, at `21090be6`, with libvirt 11.3, on an otherwise idle virtual machine of 32 cores whose memory was touched beforehand. Every audit passed, with no abort and no duplicate.

| | staging, s | GB | drain, s | GB | median pause, ms | worst | daemons' CPU, s |
|---|---|---|---|---|---|---|---|
| staged | 23.0, 27.1, 22.5 | 10.9 | 14.5, 14.9, 12.9 | 0.63, 0.64, 0.62 | 192, 193, 171 | 272, 285, 221 | 688, 717, 657 |
| unstaged, one run | | | 90.7 | 11.08 | 71 | 119 | 398 |

That is a sixth of the time, for 1.04 times the bytes and 1.7 times the CPU. **Pauses are over twice as long**, as in any drain that fills the cores. The plan said 4.1 s, and has [been refitted](forecasts.md#pages-that-do-not-cross).

`bench/libvirt/fleet.toml` at 500 Mbps was to take half of its unstaged time. **That is not shown.** One run took 4.1 s, 20 s after its staging, and sent 52 MB. Another, on a disturbed machine, had an abort and took 5.7 s.
The unstaged floor is 7.3 s, and no unstaged run was made beside them. What is left is mostly each move's fixed cost: zstd, hashing and decryption took under 5% of the machine.

## How a staging ages

    gangway-lab run bench/libvirt/decay.toml --stage 10m

Two web servers, a database and a compiler, each as busy as it can be. One run each. The machine was overloaded, so the guests did less work than they could have, and long moves sent hot pages more often.

| after | the drain's bytes, MB | of an unstaged drain's 88.6 |
|---|---|---|
| 1 minute | 11.8 | 13% |
| 10 minutes | 19.9, with two aborts; 22.3 in a drain that the load stretched to 37 s | 22%, 25% |
| 30 minutes | 21.0 | 24% |

Nearly all of the growth is the database's: 4.6 MB after a minute, and 13.1 after thirty. With their stagings, of 94 to 111 MB, the last two rows sent 1.3 to 1.5 times an unstaged drain's bytes.

## What the simulator found

`--staging` ran about 6,000 seeds. One, with `--domains`, reported 9 resends of 25, and did not say that its count might be low. Every host of the destination rack had been out, and
a pass's source lost power after the drain had adopted the staging. The coordinator knew only of sources that had failed before that.
It now calls such a count exact only if those sources have stayed up, and have named a pass for each guest.

## Counting resends

A staging that was cancelled or expired reported 0 resends. It now counts them with the drain's code, before its hosts erase their records. So it can take 30 s longer to end if one of its racks is off.

**A wrong guess: that somebody sees every loss of staged pages.** A drain counted only after a failure had been seen. Once the simulator also cancelled stagings, one seed of 200 reported 0 resends of 1.
A full disk had erased a host's pages, and a page crossed again without any move hearing of that. An index that is rebuilt, as when a host turns slow, no longer sends anybody to that host.
So a gang that has staged anything now always counts. What that adds to a large staged drain has not been timed alone.

## Not done

- A guest that comes to the destination rack after the staging began lends it no pages.
- After its daemon's restart, a host no longer knows which staged page was where in a guest, so changed pages cross whole.
- A domain's firmware, about 50 pages for each rack, is not staged.
