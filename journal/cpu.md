# Winning back the CPU that reading from outside cost

**The problem.** The daemons' CPU on `standard` rose by 14% when guests' memory began to be [read from outside](tracking-from-outside.md).
CPU may not get worse, and no check of bytes may get weaker.

## Where it went

A sixth of `standard` (20 guests, one host into four), sampled 499 times a second on a busy machine with AVX-512. Each column is one run.
The last run had the machine more to itself, which the row of zstd shows, since that work is the same in all.

| samples | `bc75d3f` | `c405c1f` | with TLS and the allocator mended |
|---|---|---|---|
| all | 34,100 | 41,400 | 29,600 |
| zstd | 10,000 | 9,900 | 8,100 |
| `process_vm_readv` and `writev`, and the C library's copies | 2,400 | 4,600 | 4,000 |
| joining huge pages | 0 | 700 | 640 |
| libcrypto, nearly all for TLS | 2,500 | 2,900 | 950 |
| jemalloc and its thread | 1,500 | 1,800 | 900 |

The new cost is one more copy of every byte that is read, and the joining. **Neither could be removed.**

- No call maps another process's private memory, so a sweep must copy. Its three sweeps each back a promise.
- A pull reads its pages anyway, so the source's sweep could leave those out, but only after a second quiet stop at the start. That would save 1 to 2%.
- A destination's huge pages are split by the pages that arrive after its check has begun. To begin later would add the whole check to a large guest's move.

So the time was won elsewhere. These figures are for one core of that machine, with the data in its cache. "AVX2" forces libipsec-mb's code for such processors.

| | before | after |
|---|---|---|
| a tag, with AVX2 | 6 GB/s | 26 GB/s |
| a tag, with AVX-512 | 23 GB/s | 22 GB/s |
| a record of TLS, with AVX2 | 4.3 GB/s | 4.7 GB/s |
| a record of TLS, with AVX-512 | 2.5 GB/s (the core was shared) | 10 GB/s |

- **Tags.** Each byte of a guest is tagged about six times, and without AVX-512 that was 13% of all CPU. A page is now shortened to 32 bytes by NH, and only those go
  through GHASH. Adiantum does the same before Poly1305. Two pages still have one tag with a chance under 2^-120, and NH's share of that is 2^-128.
  Carry-less NH was as fast, but needs instructions that older processors lack.
- **TLS.** OpenSSL 3.0 does not use the vector forms of the AES instructions, and every stored byte passes through TLS four times. A small provider hands it libipsec-mb's
  cipher, which the vault already used. The bytes on the wire are the same. **Delete `net/gcm_provider.cc` when the distribution's OpenSSL is as fast.**
- **The allocator** gave freed memory back after a second, and the kernel then had to provide it again. With jemalloc's own ten seconds, a third of the faults' and the allocator's
  time went away. The largest daemon grew by about 25 MiB.
- The first hashing of a guest tagged each page twice, and copied most pages once more to close the gaps that pages of zeros left.

**A wrong guess:** we took TLS and the allocator to be enough, from a profile on a machine with AVX-512. On an idle machine without it, `standard` then still took 427 and 405 s of CPU,
against 379 and 369 s at `bc75d3f`. The tags came after that.

## Probes

On an overloaded machine, probes of the cores took 12 to 19% of the CPU in a slice of `wide`. Each wait had cost up to three probes, since the neighbours were asked first.
A host now probes itself first, and asks them only if its own speed is not ample. That was not timed alone. One run of `wide` before it called two sound hosts slow, and three after it none.

## The result

Timed alternately on machines of 32 cores with AVX2 only, which ran nothing else. Every audit passed, with no abort and no resend. *Midway* is `c9630dc` with TLS, the allocator and the first
hashing mended. *Now* is `adc4bdc`, which has the tags too, with the new order of probes. *Waited* is how long the virtual cores waited for their host, in that run and the few beside it.

| `standard` | seeds | drain, s | worst pause, ms | CPU, s | of it at sources | forecast half way, s |
|---|---|---|---|---|---|---|
| `bc75d3f` | 2301, 2303 | 36.25, 37.47 | 57, 1472 | 379, 369 | 165, 162 | 36.3, 36.2 |
| midway | | 38.18, 35.97 | 601, 63 | 427, 405 | 183, 175 | 36.7, 35.7 |
| `bc75d3f`, on another machine | 2311 to 2313 | 36.03, 36.54, 36.91 | 65, 76, 256 | 371, 396, 352 | 160, 171, 154 | 35.9, 36.8, 35.9 |
| now | | 38.06, 36.05, 36.06 | 1034, 62, 69 | 395, 407, 365 | 162, 167, 151 | 35.6, 36.5, 36.0 |

**`standard` still takes 3 to 6% more CPU than at `bc75d3f`.** The sources are level. The rest is at the destinations, which join the huge pages. The long pauses of both commits
came 26 s or more into a drain, and those that we looked at waited for the handover. That is the [shared disk](pause-tail.md).

| `wide` | seed | drain, s | pause p50, worst, ms | CPU, s | idle at the start, s | forecast half way, s | waited, s |
|---|---|---|---|---|---|---|---|
| `f0f4536` | 2302 | 50.66 | 21, 67 | 761 | 0.9 | | 28 |
| `bc75d3f` | 2303 | 52.01 | 14, 122 | 877 | 1.3 | 51.7 | 23 |
| midway | 2302 | 52.89 | 16, 109 | 1062 | 2.0 | 53.0 | 47 |
| now, on another machine | 2311 | 64.01 | 59, 498 | 1284 | 1.4 | 54.4 | 374 |
| | 2312 | 53.93 | 23, 337 | 1137 | 1.5 | 51.7 | 141 |
| | 2313 | 51.90 | 19, 241 | 1010 | 1.3 | 51.6 | 111 |

**`wide` misses all its aims.** It fills two thirds of the machine, so its time follows the cores that it really gets. Even the best run was 2.4% slower than `f0f4536`, as `bc75d3f` already
was, and took 15% more CPU than `bc75d3f`. The longest pause of each run waited for the handover.

We suspected the watch for slow hosts, which wakes each of 1,280 daemons five times a second and probes by spinning. Timed alternately at `6218b5f`, with seeds 3101 to 3103:

| `wide` | drain, s | worst pause, ms | CPU, s | waited, s |
|---|---|---|---|---|
| as it is | 52.3, 52.1, 75.4 | 84, 87, 1,919 | 1,000, 973, 1,439 | 3, 14, 342 |
| without that watch | 51.9, 51.2, 54.3 | 125, 126, 400 | 975, 914, 1,047 | 21, 9, 153 |

So the watch costs 3 to 6% of the CPU and about 1% of the time, while the machine gets its cores. It may make a starved machine worse: the last pair cannot tell. Seven tenths of the daemons'
samples are in the kernel, where no function has more than a twentieth of all. We have not found the rest.

| now | drain, s | worst pause, ms | forecast half way, s |
|---|---|---|---|
| `incompressible`, which took 135 and 112 s of CPU, and was not alternated | 29.34, 29.25 | 39, 30 | 29.1, 28.8 |
| `busy-hosts`, midway | 52.33: **1.48** times the floor | **146** | **93.3** |
| `busy-hosts` with the lab's folder on a tmpfs | 37.63: 1.065 times the floor | 86 | 37.6 |
| `slow-hosts` without faults | 35.0 | 48 | 35.4 |
| `slow-hosts` | 37.8, 37.6, 35.9 | 61, 24, 29 | 39.9, 40.2, 37.4 |
| the destination rack's leader has 0.05 cores | 40.0 | 95 | 36.7 |
| a dedup server has a link of 50 Mbps | 35.7 | 96 | 36.9 |
| the holder has that link | 35.7 | 51 | 35.4 |

On the disk, `busy-hosts` filled its uplink for 22 s, and then fell to half and less. On a tmpfs it filled it to the end. That points again to the one disk that all hosts
share, but each is one run, and they were on different machines.
