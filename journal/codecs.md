# The codec follows what is short

**The problem.** Every page crossed under zstd, whatever the cap. In `domains` at 20 Gbps the uplink was four fifths idle, and zstd took a quarter of all CPU.

## The codecs

Frames of 1 MiB of the lab's memory, on one core of a busy AMD EPYC. Times are CPU seconds for each GB of pages; expect an error of a fifth.

| | leaves | compress | decompress |
|---|---|---|---|
| zstd 3 | 0.431 | 7.7 | 1.5 |
| **zstd 1, as Gangway sets it** | 0.432 | 3.8 | 1.3 |
| zstd at level -1 | 0.449 | 2.9 | 0.9 |
| zstd -4, the former codec inside a rack | 0.524 | 2.2 | 0.7 |
| **LZ4** | 0.530 | 1.8 | 0.4 |
| LZ4, acceleration 8; 32; 128 | 0.585; 0.656; 0.758 | 1.4; 1.1; 0.8 | 0.4; 0.3; 0.2 |
| zstd -30 | 0.750 | 1.0 | 0.4 |
| **without zero bytes**: AVX-512; AVX2; neither | 0.614 | 0.07; 0.14; 1.2 | 0.06; 0.08; 0.4 |

No fast setting of either library is a bargain: each GB that LZ4 saves costs 4.1 to 4.6 s, at every acceleration. Dropping zero bytes saves one for 0.3 s.
The method is old, and Cap'n Proto packs its messages much like it. Ours works on lines of 64 bytes, has no branch that depends on the data, and is one instruction a line with AVX-512.

**The lab's memory flatters it.** Of the non-zero pages of three running Linux guests, about 110 MiB each, it leaves much more:

| | without zero bytes | LZ4 | zstd 1 |
|---|---|---|---|
| `compiler`; `database`; `web` | 0.80; 0.84; 0.84 | 0.51; 0.54; 0.52 | 0.40; 0.41; 0.39 |

It still repays its cost in TLS and TCP alone. On such memory LZ4 is the step that matters, so the ladder keeps it.

## A wrong guess: no compression at all

The first ladder ended in plain pages ("Choose zstd, LZ4 or no compression by what is short", `1aef86e0`). We had counted only TLS and TCP for a byte that crosses, which is about 1 s for each GB.
But the destination also keeps that byte. Plain pages filled its cache, and moves then waited for the disk.

Half of `domains` (8 guests, two hosts into two) at 10 Gbps on 16 cores. One run each, on a busy machine, so compare the CPU and not the drain.

| | core, GB | sources' CPU, s | all CPU, s | drain, s |
|---|---|---|---|---|
| `872b4a4a`: zstd, with a log and a mirror | 6.0 | 94 | 279 | 34 |
| down to plain pages, with a log and a mirror | 11.6 | 49 | 217 | 39 |
| the same, with the page cache | 10.6 | 44 | 181 | 17.9 |
| down to dropping zero bytes, and with [filled memory hashed ahead](cpu-for-each-byte.md), which is about 5 s of this | 7.9 | 32 | 166 | 17.5 |

## When a host steps down

`transfer/codec_policy.h` needs all four signs, and steps back when one ends.

| sign | without it |
|---|---|
| over 5% of the cap is idle | the bytes would lengthen the drain |
| its jobs wait for a core | the cap is also idle while moves wait for libvirt |
| it sends over 100 MB/s | many small daemons on shared cores would pay bytes and free nothing. This is reasoned, not measured |
| zstd at the full cap would take over a quarter of its cores | busy guests make every job wait. At 2 Gbps the 24 Linux guests sent 0.79 GB, for a floor of 0.45 |

A host that sends over 600 MB/s now steps down without the second sign: see [data-path.md](data-path.md).

With a full cap nothing changes: the same half at 1 Gbps sent 1.055 times the floor's bytes, and `872b4a4a` sent 1.052 at 10 Gbps.
