# Measuring at the real size, on separate machines

**The problem.** The first design was tuned on one machine with guests of 256 MiB, and did not finish with guests of 8 GiB on
separate machines. So this time the lab came first, and the main changes were run on separate machines as they landed.

## What the lab gained

| key | how it is emulated | not chosen |
|---|---|---|
| `direct` | A thread reads runs of 1 to 4,096 pages with `O_DIRECT`. The content of the next run is written to the file beforehand | Making the content when the read is due. A pause would then wait for our generator too, as no real disk makes it do |
| `slow-disk` | A seccomp filter hands each sync to a small supervisor, which holds it for a second | A preloaded library cannot reach etcd, which is static. Freezing the file system stops writes too. This kernel has no `dm-delay` |
| `busy`, `host_cores` | Spinning threads that rest in a pause; CPU affinity | Control groups need root |
| `gangway-lab probe` | Plain TCP from every source to every destination, passed on to a neighbour as a mirror's frames are | |

Between one pair of machines, one TCP stream carried 109 MB/s and four carried 206. The first touch of memory that the machine's own host had
not yet provided cost 3 s of CPU for each GB, and about 0.4 s once it had. So a second run on the same machines is a little easier than the first.

## The runs

Each is a single run. Every audit passed.

| scenario | commit | drain, s | over the floor | pause p50, worst, ms | aborts | worst slowdown | CPU s for each GB | what limited it |
|---|---|---|---|---|---|---|---|---|
| `true-size-slice` | the first design | 231.7 | 2.13 | 263, 289 | 9 | 98% | 23.5 | pauses that did not fit |
| `true-size` | `532b7ee` | 92.4 | 1.36 | 33, 232 | 0 | 19% | 12.8 | the heavy writer ran alone for the last 10 s; the uplink was 95% full |
| | about `6c13be6` | 77.5 | 1.15 | 54, 98 | 0 | 6% | | [priority for that writer](admission.md#heavy-writers) |
| | about `cc2f5e3` | 78.9 | 1.17 | 45, 173 | 0 | | | a move that began late |
| | `2a41d44` | 80.3 | 1.19 | 39, 108 | 0 | 7% | | one move ended 4 s after the others |
| | `0977bea`, three runs | 74.3 to 75.3 | 1.10 to 1.11 | 25 to 34, 82 to 122 | 0 | 0 to 11% | 10.2 to 10.7 | core bytes are 1.06 to 1.07 times the floor's, since shared pages go to both racks |
| | `3245516` | 81.8 | 1.21 | 39, 108 | 0 | 10% | 11.4 | not looked into |
| `terabyte` | `df2f8d3` | 111.4 | 1.43 | 69, 174 | 0 | 50% | 14.6 | [50 moves began too late](admission.md#a-rack-of-32-hosts) |
| | `0977bea` | 97.6 | 1.25 | 39, 140 | 0 | 0 | 11.4 | five guests on four neighbouring hosts took 4 to 12 s longer than the rest |

The three runs at `0977bea` were on machines that had just run `terabyte`. Those at `2a41d44` and `3245516` were on new machines. So
much of the difference between 1.10 and 1.2 may be the machines', and not the code's.

**A wrong guess: that a quarter of a rack stands for a whole one.** `true-size` met its aim while `terabyte` was at 1.43. In a rack of 32 hosts
one move is slower, since its shared pages come from 31 neighbours in small messages. The moves that started late then became the tail.

**What is next.** In the last run of `terabyte`, the slow guests went to `r03-h25` to `r03-h28`. Each host's mirror is the next by name, so one slow host can
hold back its neighbour too. That would break the rule that one host's trouble is its own. We have not confirmed it: the probe
of that run found other hosts slowest. A writer could leave a slow mirror as it leaves a lost one, and the plan could move unstarted guests off a slow host.

**Not done.** The first design was not run on `busy-hosts`, `giant` or `terabyte` with this lab. On `busy-hosts` on separate machines, single runs took
46 s at `9dc9bcd` and 59 and 66 s later, on machines that lost 7 to 13% of their time to other tenants. The cause is not known. The default of `--cpu` is one suspect.
