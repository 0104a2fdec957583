# The serial steps of a domain's move, and its pause

## The problem

One idle host took 1.9 s to move one domain of 256 MiB, whose pages need 0.17 s at the cap. A trace of every call to libvirt (`SPDLOG_LEVEL=trace`) showed where the rest went.

| step | ms | the least that libvirt allows |
|---|---|---|
| checks, Begin, the destination's checks | 100 | about 40 |
| Prepare, with the uplink idle | 640 | 600, of which 500 are 464 questions to QEMU about its processor, one after another |
| the first pass | 280 | it can overlap Prepare |
| QEMU catches up | 225 | about 50 |
| the pause | 166 | about 45: stop 6, save 7, load 6, store 6, Finish 12, resume 4, quiet stop 5 |
| Confirm, and settling | 300, and up to 1,000 more | 230: libvirt sleeps 200 after it signals QEMU |

So a move cannot take less than about 1 s, and `virsh migrate` pays the same.

All figures here are from 16 cores of a busy machine, with libvirt 11.3 and software emulation. Others' load took up to two thirds of those cores, so whole drains
varied by 30%. Each change is therefore judged by the step that it touches.

## What each change gained

The runs of one domain alternated between the code before these changes and after them, three times each. The machine's load fell meanwhile, so the first pair is the worst.
The whole drain took 5.2, 2.7 and 2.0 s before, and 2.0, 1.8 and 1.7 s after. The pause took 278, 127 and 88 ms before, and 112, 62 and 70 ms after (the last by Gangway's own report).

| change | the step that it touches | before | after |
|---|---|---|---|
| Pages are taken during Prepare, up to 128 MiB (`move/early_pages.h`) | from Prepare to the end of the first pass, s | 1.74, 0.44, 0.24 | 0, 0, 0 |
| QEMU's stream is read until 50 MiB are left, and not 200 | from the last round to the end of the move, s | 0.39, in the trace above | 0.17, 0.11, 0.11 |
| both of those, since that reading no longer hides behind the first pass | from Prepare to the end of the move, s | 2.38, 0.79, 0.67 | 0.52, 0.44, 0.42 |
| The last pages go while QEMU stops, and the state is loaded while the latch closes | from the stop until the destination asks the store, ms | 56, 45 | 32, 30, in the same two pairs |
| The destination drops its cache of the images ahead of time. QEMU's own `fadvise` had taken 97 ms in one pause | Finish, ms | 41, 34, 29; about 100 in several other runs | 13, 15, 17 |
| Short time slices for libvirtd and QEMU (`libvirt/migration/short_slices.h`); eight busy domains, with only this switched | the pause: median and worst, ms | 158 and 400 | 106 and 138; 122 and 157 |
| The coordinator tells both ends of a commit | until the end that reported first settles | up to 1 s; 0.56 in one trace | not timed alone |
| A host's notices join those that wait in the store | until its second notice is stored | 0.5 s or more | one call |
| A domain's reconciliation does not ask for an emulated namesake | writes to the store for each move | | 3 fewer |
| Each caller of libvirt keeps one helper thread | threads started for calls, for each tiny domain | 77 | one for each thread that calls |

A grant at the start of the pause, a faster reader of `/proc/PID/maps`, and two waits that left the arrival were too small to show on this machine.

On an idle machine of 32 cores, one run each, just before these changes and just after. Other changes to the CPU's load and to admission came in between.

| | drain, s | after | `virsh migrate` | aim |
|---|---|---|---|---|
| 24 small Linux guests, 2 Gbps | 7.35 | 5.16 | 5.8 | 3.9: **missed** |
| the same, 500 Mbps | 8.43 | 6.90 | 18.2 | 6.1: **missed** |
| 160 tiny domains | 8.7 | 7.7 | 3.9 | 4.7: **missed** |
| pauses in `domains` at 2 Gbps: median, worst, ms | 116, 174 | 85, 165 | | 60, 150: **missed** |

A tiny domain's move takes 1.5 s, of which 1.1 s is Prepare, so that drain depends on how many moves a host runs at once. All processes used 179 CPU seconds for it, the daemons 42 of them: 32 cores need 5.6 s for that.
The domain of `bench/libvirt/writer.toml` paused for 172 ms there. Here it paused for 82 ms, and was not throttled. QEMU needs 0.7 s to catch up with it through the narrow socket.

## What lost

**Turns for every pause** (`bench/variants/turns-for-all-pauses.patch`), one run each:

| | drain, s | pause: median, worst, ms |
|---|---|---|
| eight busy domains on one host | 3.5, 4.7 | 131, 206; 112, 237 |
| with turns | 4.5 | 80, 131 |
| 80 tiny domains on four hosts | 7.2 | 142, 257 |
| with turns | 8.7 | 158, 298 |

With turns, the last of the eight moved 1.25 s after the last first pass, against 0.5 to 0.8 s. Part of what their pauses had suffered from each other was the drop of the image's cache, which has since left the pause.
So moves take turns only once their short rounds have become slow (`move/last_rounds.h`), where they used to rest for a random time. That change was not timed alone: after pages stopped waiting for a disk, rounds were rarely slow.

**A better nice value for libvirtd and QEMU,** on top of short slices: pauses of 112 and 151 ms, against 106 and 138. It would also have outlasted a daemon that died.

**Spinning for 60 µs on QEMU's narrow socket:** 0.22 s from the last round to the end of the move, against 0.24.

**Narrowing that socket in three steps** ("Narrow QEMU's socket in steps", 5dfcc453): the preparation took 0.48, 0.32 and 0.24 s, against 0.35, 0.33 and 0.31.

**Not built:**

- *Finish without `VIR_MIGRATE_PAUSED`* would save the resume and about 10 ms of Finish. But after an error nobody would know whether the guest had run, and its source's copy could not be resumed.
- *Saving the devices while the last pages travel* would save up to 8 ms. Memory and devices would no longer be of one moment.
- *Writing early pages straight into QEMU,* which has its memory 130 ms into Prepare, would save two copies. But nothing tells when QEMU has finished writing its firmware there.
- *Ending the source's QEMU ourselves* would save libvirt's sleep. libvirt would take that for a crash, and give the disks back to their earlier owner under the running guest.

## The pause in the report

A report once gave 1,351 ms for a pause that the guest felt as 704. That run was not kept, but two errors were found, of which the second has no bound. The source counted from when it asked for the stop, and QEMU has taken 30 ms and more to act on that.
And it counted until it heard of the resume, or had settled the outcome with the store. Now the pause begins at the stamp of QEMU's `STOP` event, and ends by the destination's clock.
The two clocks are compared in each `Prepared`, so a root that waits in the socket of a stalled destination counts too. If the destination's daemon dies between the resume and its note of that, the figure is [a lower bound](bugs/pause-runs-on-while-its-daemon-is-dead.md).
