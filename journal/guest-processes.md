# A guest's process, its memory and its tracking

## Memory: a file on a tmpfs, not a sealed memfd

A guest that could shrink its memory would kill the daemon with SIGBUS. A sealed memfd forbids that,
but its huge pages follow the machine-wide `shmem_enabled`, which is `never` by default, while a tmpfs
has its own `huge=`. Huge pages are worth having. With a guest of 8 GiB, one run of each:

| | `huge=within_size` | `huge=never` |
|---|---|---|
| the daemon maps all of it for reading | 4 ms | 610 ms |
| ending the guest's process | 41 ms | 464 ms |
| pages reported dirty after about 126,000 writes | 82,100 | 81,818 |
| one scan, while it writes 500 MB/s | 30 to 65 ms | 25 to 37 ms |

The third row shows that tracking keeps its 4 KiB grain over huge pages, because the guest's tracked
mapping is `MADV_NOHUGEPAGE`. We did not try without that.

A file on a tmpfs cannot be sealed. So only the daemon's user may open it, the guest inherits a
descriptor, and a seccomp filter refuses `ftruncate`. That protects the daemon only if guests have a
user of their own; without one they could signal it anyway. A guest can still write beyond the file's
end and fill the tmpfs. That wants a control group, and is not done. Guests now close the descriptor once they
have mapped it: see [short-pause.md](short-pause.md).

## The process: an orphan, which records itself

A guest must outlive the daemon, and the next daemon cannot reap a child of the last. So no guest is
ever a child: two `clone(CLONE_VM | CLONE_VFORK)` calls leave it to init. Neither copies page tables.
With 8 GiB mapped, starting an empty emulated copy took 1.1 to 1.8 ms, up to its first answer.

If the daemon wrote the pid file, its death just after the clone would leak a process. So the process
writes its own `/proc/self/stat` before it executes anything, while holding a lock that `adopt` waits
for. A test kills the daemon at 60 moments of a start.

## The emulated guest's content

Pages are stretches of pointers, small integers, records, text, zeros and random bytes. One knob sets
the shares, and a measured table turns a ratio into the knob. Calibrating at each start was rejected
because an empty copy starts on the path of every move.

| ratio under `zstd -1` | page by page | `zstd -3` |
|---|---|---|
| 1.0 | 0.2% worse | the same |
| 2.5 | 3.9% worse | 1.1% worse |
| 7.7 | 11% worse | 3.0% worse |
| 16 | 19% worse | 4.1% worse |

That is within what `lab/scenarios.md` asks, up to a ratio of 16. It is kinder to page-by-page
compression than real memory, which loses 17% at a ratio of 3, and it gives a higher level nothing,
where real memory gives 5%. Tune neither batch size nor level on emulated guests alone.

The floor of `standard` (30 GiB) takes 6.5 s on 32 cores.
