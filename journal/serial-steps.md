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

GAINS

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

**Not built:**

- *Finish without `VIR_MIGRATE_PAUSED`* would save the resume and about 10 ms of Finish. But after an error nobody would know whether the guest had run, and its source's copy could not be resumed.
- *Saving the devices while the last pages travel* would save up to 8 ms. Memory and devices would no longer be of one moment.
- *Writing early pages straight into QEMU,* which has its memory 130 ms into Prepare, would save two copies. But nothing tells when QEMU has finished writing its firmware there.
- *Ending the source's QEMU ourselves* would save libvirt's sleep. libvirt would take that for a crash, and give the disks back to their earlier owner under the running guest.

## The pause in the report

A report once gave 1,351 ms for a pause that the guest felt as 704. That run was not kept, but two errors of that size were found. The source counted from when it asked for the stop, and QEMU has taken 30 ms and more to act on that.
And it counted until it heard of the resume, or had settled the outcome with the store. Now the pause begins at the stamp of QEMU's `STOP` event, and ends by the destination's clock.
The two clocks are compared in each `Prepared`, so a root that waits in the socket of a stalled destination counts too. If the destination's daemon dies between the resume and its note of that, the figure is still too high.
