# A drain of three seconds

**Problem.** 24 real guests at 2 Gbps have a floor of 1.8 s. Gangway took 5.4 s and QEMU 4.9. The leads'
debug logs showed the uplink a third used, and `perf` showed where the daemons' 22 s of CPU went.
Planning was not the cause: the survey and the plan together take 20 to 40 ms on an idle machine.

All figures here are single runs of `bench/qemu/fleet.toml` at 2 Gbps, made to choose between options.

## Blank memory

A fifth of the CPU was the kernel clearing the destinations' memory, 58% of which was to stay zero. On a
virtual machine whose host had taken that memory back, the first second of a drain did little else. Now
the source says which stretches of 2 MiB are blank, and the destination does not touch them. Its sweep
would, so a sweep skips a stretch that should be zero if `SEEK_DATA` says that it is a hole. `mincore`
would not do, since it calls a swapped page absent. The price is that a move no longer shows that
`run_dir` has room for the whole guest.

## How many at once

Admission began with four moves and tried more every 0.6 s, judged by ticks that were mostly noise. The
first guess was that it only had to begin higher. On an idle 32-core machine, at `8cf0746` with its
constants changed:

| moves at first | drain | p99 pause |
|---|---|---|
| 7 | 4.1, 4.1 s | 163, 150 ms |
| 12 | 4.0, 3.5 s | 229, 164 ms |
| 12, with the workers at nice 0 | 3.9, 4.0 s | 183, 174 ms |
| 24 | 3.7, 3.7 s | 229, 252 ms |

That was wrong. Moves that begin together wait for the same shared pages, and end together. So they went in
waves, and between two waves the uplink was nearly idle for 0.5 s: last rounds, pauses, and the start of the
next QEMUs. More at once only made fewer, longer waves.

Now a source tells its lead when a move has offered its cold pages, and the next begins then. Only short
moves get this: the number that may be waning is the number that would fill the uplink in one second, by
the plan's estimates, and at most 8. An overrun pause ends it.

At first that gained little. Rounds of 600 pages took 270 ms behind the new moves' cold pages, and their
guests waited for calm until those were done. A round of up to 1,024 pages is now urgent, as the pause
that it predicts will be. On a machine with some other work:

| | drain | median pause | p99 pause |
|---|---|---|---|
| making way, 6 at first | 3.4, 3.1 s | 125, 132 ms | 203, 270 ms |
| and small rounds urgent | 2.6, 3.9, 3.1, 2.5 s | 160, 122, 131, 97 ms | 210, 241, 199, 234 ms |
| and with trials of more | 2.5 s | 109 ms | 167 ms |

The spread is as large as the differences; the slow runs were those that had to wait for fresh memory.
Pauses now overlap other moves' bulk, and are longer for it: in waves their median was about 80 ms.

## The result, which misses

At `cd7dfc8`, timed alternately on an idle machine, Gangway took 3.19, 3.28 and 4.22 s, and QEMU at its
best 4.56, 4.59 and 4.64: 1.40 times by medians, where 1.5 was wanted. At 500 Mbps it was 2.18 times. The
machine that chose between the options had other processors (Intel, against AMD), and its 2.4 to 2.7 s for
nearly the same code did not carry over. The uplink still dips after the first wave, and in the slow run it
was seldom more than half full. Whether that is the processors or the one disk was not found out.

## `funnel` had another cause

Its 5.7 s of idle start were blamed on admission too. In fact a guest may be ordered only once its
destination's lead has heard of the drain. Whichever lead answered first got all eleven orders, and the
other rack got nothing until one of those ended. A guest whose rack has yet to answer now keeps its place
in the list, for the first two seconds.
At `7edeb8c`, in one run on an idle machine, the idle start was 0.08 s, and the drain 26.6 s or 1.06 times
its floor, from 32.3 s and 1.29.
