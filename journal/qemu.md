# Stock QEMU

**This launcher has been retired** in favour of [libvirt](libvirt-phases.md), so that there is one way to move a real guest.
Its last commit is `dc55879`, which also has `docs/qemu.md` and `gangway vm console`.

The route is a shared memory file, a preloaded library and `x-ignore-shared`; `docs/qemu.md`
describes it. For a busy guest of 256 MiB, over six moves: starting an empty copy took 43 to 75 ms,
pausing 1 to 2, saving 5 to 7, loading 5 to 6 and resuming 3 to 5. The device state was 410 KB, or
137 KB compressed. Loading it wrote no page of RAM, with `vapic` off.

## Slowing

QMP has no way to slow a guest outside a migration. Stopping and continuing it from the daemon, by
signal or by QMP, would leave it stopped if the daemon died in between, so neither was built. QEMU
exports `cpu_throttle_set` for its modules, so a thread of the preloaded library calls that, and lifts
it unless it is asked again. At a share of 0.75 a web guest reported 37% as many checks, and all of them
again after the lapse. In one drain at 10 Mbps, beside two emulated guests, a guest writing 8 MB/s was
slowed by up to 99%, and arrived intact after a pause of 148 ms.

A test checks it with a guest that only counts. Its speed depends on the machine, so the test looks at whether
the processor's thread is asleep: one that is waiting for a core is not.

## A save that hung

Once, in over a thousand moves on a busy machine, a guest stayed paused, with the daemon waiting for QEMU, which it
does for a minute. The first suspect was a change of that hour, which sent a command without waiting for the
last one's answer. It was dropped, but without it twelve guests on eight cores, each paused, saved and resumed
in a loop, still hung 3 times in 18,500, always on the answer to `migrate`. Our reading is that QEMU may begin to
write the state before it answers, and holds its main lock while the socket is full. We read only after the answer.
The state now goes into a sealed file in memory, which never blocks, and the same loop hung 0 times in
18,800.

## A guest's session cost the daemon its CPU

Guests first had sessions of their own. Linux's autogroup scheduling gives each session an equal
share, so each busy guest weighed as much as all daemons together. We found that while looking into a
drain of 24 guests that never finished. The machine was overloaded by other work too, so how much this
explained was not measured. Guests now get only a process group.

## Provoking a missed write

Tracking misses a direct read only if a scan, and the hashing after it, both fall while the read is in
flight. The first version of the test passed without that ever being checked, and in drains like its
own the sweep had found nothing.

| the guest's reads | moves in which the sweep found pages |
|---|---|
| 4 MiB, back to back | 1 of 45 |
| 4 MiB, 10 ms apart, into 20 buffers | 2 of 50 |
| 24 MiB, 50 ms apart, into 3 buffers | 4 of 12, with up to 6,948 pages |

So the test moved the guest until the sweep had found something, and skipped if it never did. A second
test now leaves nothing to chance. Its disk is a file served through FUSE, which pins and fills a direct
read's pages as a real disk does, and one read is held from before the move until QEMU has stopped its
processors. The sweep must find pages, and the two ends' hashes must agree. The first test stays, for the
real disk.

## The console

`gangway vm console` has the guest's host read `console_log`, which every copy appends to. A ring buffer
in QEMU would need no shared file, but would be left behind by each move, and reading it empties it.

## QEMU's own migration at its best

The same 24 guests, one run of each setting, moved to and fro without rebooting:

| cap | at once × channels | drain | longest pause |
|---|---|---|---|
| 500 Mbps | **3 × 2** | 18.3 s | 261 ms |
| | 4 × 2 | 18.5 s | 317 ms |
| | 6 × 1 | 19.3 s | 334 ms |
| | 12 × 1 | 19.6 s | 569 ms |
| 2 Gbps | 2 × 4 | 8.3 s | 181 ms |
| | 4 × 2 | 6.6 s and 9.7 s | 237 ms |
| | 4 × 4 | 5.0 s | 336 ms |
| | **8 × 2** | 4.9 s | 156 ms |
| | 8 × 1 | 5.0 s | 184 ms |
| | 12 × 1 | 5.9 s | 317 ms |
| | 24 × 1 | 5.0 s | 631 ms |

It sends 1,136 MB, which takes 18.2 s and 4.5 s at these caps. `multifd-zstd-level` changed neither the
bytes nor the CPU time, so we thought that little was left to tune, and first compared against that.

That was unfair. QEMU 7.2 ignores the level as a parameter, but obeys `-global migration.multifd-zstd-level`.
One run of each, on fresh guests and an idle machine, but for those marked *:

| cap | at once × channels | level | drain | core | CPU |
|---|---|---|---|---|---|
| 500 Mbps | 4 × 3 | 5 | 17.5 s | 1,053 MB | 88 s |
| | 3 × 4 * | 6 | 17.1 s | 1,040 MB | 95 s |
| | **4 × 4** | **6** | 17.0 s | 1,042 MB | 100 s |
| | 6 × 2 | 7 | 17.5 s | 1,035 MB | 124 s |
| | 4 × 4 * | 9 | 22.1 s | 1,031 MB | 136 s |
| 2 Gbps | 8 × 2 | 1 | 4.84 s, 4.90 s | 1,136 MB | 42 s |
| | 12 × 2 | 1 | 4.80 s | 1,137 MB | 51 s |
| | 8 × 2 | 2 | 4.86 s | 1,096 MB | 42 s |
| | **12 × 2** | **2** | 4.63 s | 1,095 MB | 52 s |
| | 12 × 2 | 3 | 5.14 s | 1,073 MB | 59 s |

The settings in bold are those compared, and made QEMU about 6% faster.
