# A rack of 32 hosts, and the whole index

Figures marked *busy* are single runs beside other work, and compare only roughly. The others are from an
idle machine, as in [large-emulated-runs.md](large-emulated-runs.md).

**The first run collapsed.** A fifth of `wide` took 156 s where its floor was 9, with 394 aborts (busy).
The uplink was not full, so admission added moves up to its limit of 64 in all; they shared the processors,
overran their pauses, and began again. Since 0f83192 admission keeps more moves only if they help. All of
`wide` then took 1.57 times its floor on the busy machine, and 1.09 on an idle one.

**Handshakes were the largest cost.** The guess had been the claims' small messages. In a profile of a
short drain, libcrypto had 42% of the daemons' time: the 32 hosts of a rack all greet each other, 992
handshakes, and that machine's OpenSSL was set to prefer P-384, for which version 3.0 has no fast code.
Naming X25519 first cut the CPU time of one rack's greetings from 6.3 s to 1.9 s (busy). The profile is
flat now.

**Claims go together.** An offer of 256 pages has six names for each of 32 servers.

| client, with 32 offers open (busy) | names in a message | CPU for each claim | million claims a second |
|---|---|---|---|
| each offer by itself (0a8039c) | 5.9 | 3.7 µs | 1.4 |
| two rounds in flight; claims that wait join the next | 64 | 1.3 µs | 4.9 |

At 3.7 µs, 32 cores could not have reached 10 million. Rounds need no timer, and a claim waits only when
two rounds are already out. A queue for each server was not built: nearly every offer needs every server,
so it would wait for the slowest all the same. Nor were fewer servers, although 8 do the same work for half
the CPU of 32 (0.69 against 1.48 µs, idle): each would hold four times the entries, and lose as many.

**A stall of two timeouts.** The first timed run of `wide-holder` had a stall of 4.0 s. By reading: a host
that gives up on the dead one just before the lead does dials it again, and the new view closed connections
but did not release those who waited for a dial. Now it does, and a unit test holds it to that. The next three
runs had 1.6 to 2.2 s. The logs of the first were not kept, so this is not proved to have been its cause.
The other candidate is the host that lost its mirror, whose moves are still the longest (3.4 to 4.3 s in all).

**Scrubbing shares one disk in the lab.** In `wide` 128 hosts scrub their young images, and read up to
1 GB/s together. At 1 MB/s each instead of 16, the daemons' CPU fell from 795 to 670 s and the p99 pause from
36 to 28 ms, and the drain was no shorter (50.6 against 50.9 s; one run each). Real hosts have a disk each, so
it was left alone.

**Making one host the only holder is not easy**, since whoever fetches a page holds it too. `wide-holder`
relied on the order of moves, until kinds of guest were mixed in it and only 107 of its 320 heirs came late enough. It
now holds them back by stopping their rack's daemons. An independent review found the first such version weaker in three
ways: its loss came early, it turned off a check of the audit, and nothing showed that moves were open. Its three mends
were made, and `bench/wide.py` now fails on a miss, which it never did.

**On 195 machines** the drain itself held no surprise. [Creating the guests did](ledger-calls.md#a-flood-of-calls). And
an audit failed with guests "in two places" because the logs had been packed while the drain still ran, each machine's at
another moment. Packed again after the same drain had ended, they passed.

## An idle daemon's resident memory

Only 2 MiB of it is its own. The rest is code that all daemons share, which the kernel maps 64 KiB at a
time, so one initialiser in each file brought in the coordinator's code on hosts that never run it.

| `VmRSS` of three hosts without guests | MiB |
|---|---|
| before | 17.8 to 18.1 |
| unused and identical sections dropped | 17.7 to 17.9 |
| and initialisers gathered in one place | 17.1 to 17.2 |
| and protobuf linked statically | 15.9 to 16.2 |
| and jemalloc too, which is what ships | 15.7 to 15.9 |

In a rack of 32, twice, the median was 15.8 MiB and the largest 17.0 and 17.1. The price is that a fix to
either library needs Gangway to be built again. OpenSSL is 4.6 MiB, and stays shared for that reason.
Building the start-up code for size gained little, and might have put slow copies of shared templates on
the data path.

**The largest are the leads.** A lead has 1.2 MiB more of its own, for 32 connections, and the same code. The rest
could only come from code: the shared libstdc++ took 1.7 MiB, nearly half of it symbol tables, and spdlog,
toml++, fmt and Abseil, which need it, about 1 more. All are now linked in (`daemon/built_in.cc`).

| `VmRSS`, median and largest, MiB | 2 racks of 32 | 39 racks of 32 |
|---|---|---|
| before | 15.8, 17.1 | 16.3, 17.7 |
| Abseil linked in | 15.7, 17.2 | |
| all five, which is what ships | 13.8, 15.0 | 14.4, 15.7 |

The same program takes half a MiB more when it is run from a fresh copy of its file, as in the second column;
presumably the page cache then holds it in larger pieces. A daemon's own memory is unchanged, and a host that has
those libraries loaded anyway gains nothing. Dropping the pages of start-up code with `madvise` would have lowered the
figure and freed nothing, so it was not done. Packed relocations would save 0.3 MiB, but this glibc refuses mold's.
