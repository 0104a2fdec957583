# Timings on the way to 0.3.0

All runs are of an idle virtual machine of 32 AMD EPYC cores, with libvirt 11.3, after 130 GB of its memory had been touched. Every audit passed, but for one that is named below.
[Earlier single runs](untuned-inputs.md) screened the steps, and [virsh was tuned](tuning-virsh.md) beforehand.

## 099f283f

The two ways alternated, with seeds 1 to 3. The machine slowed from the second round on, for both, and up to one core was stolen in the third.

| drain | way | seconds | median pause, ms | worst | all CPU, s | times as fast (aim) |
|---|---|---|---|---|---|---|
| `large-domain@20Gbps` | Gangway | 6.47, 6.47, 7.15 | 86, 80, 100 | the same | 124, 125, 122 | 1.15 (1.5) |
| | virsh 1/32/1 | 7.42, 7.37, 8.13 | 62, 106, 88 | the same | 160, 154, 168 | |
| `one-host@25Gbps` | Gangway | 10.61, 11.21, 11.60 | 104, 107, 108 | 219, 163, 211 | 216, 224, 221 | 1.03 (1.6) |
| | virsh 32/16/1 | 10.10, 11.59, 12.34 | 130, 127, 142 | 287, 336, 191 | 245, 280, 288 | |
| `domains@20Gbps` | Gangway | 8.94, 10.31, 10.81 | 114, 145, 121 | 219, 271, 279 | 200, 224, 221 | 0.98 (1.3) |
| | virsh 16/4/1 | 8.20, 10.37, 10.14 | 63, 85, 77 | 184, 143, 168 | 213, 263, 258 | |
| `tiny-160@25Gbps` | Gangway | 7.12, 10.37, 8.42 | 91, 93, 112 | 199, 277, 246 | 166, 186, 188 | 0.54 (0.8) |
| | virsh 64/0/0 | 4.09, 4.59, 4.56 | 38, 47, 46 | 98, 111, 142 | 102, 115, 114 | |

Every aim was missed. These ran once, without virsh:

| drain | seconds | median pause, ms | worst | |
|---|---|---|---|---|
| `local-disks@2Gbps` | 38.0 | | 573 | That pause ended in an abort. The others took 81 to 239 ms |
| `crowded@2Gbps` | 28.0 | 114 | 310 | |
| `domains@2Gbps` | 46.5 | 96 | 141 | 0.2.0 took 46.0 s on another day |
| `fleet@500Mbps` | 6.8 | 150 | 290 | |
| `rough@1200Mbps` | 66.6 | 75 | 115 | 1.34 times its floor, with 2 aborts |

One domain of 12 GiB in huge pages was refused, for a foreseen pause of 374 ms.

## Inputs that were not tuned to, at a9a14a4e

Each is one run. The caps are 20 Gbps, but for `local-disks` and `slow-hosts`.

| input | Gangway | release 0.2.0 | virsh |
|---|---|---|---|
| one domain of 12 GiB in huge pages | refused | refused | 4.9 s, with a pause of 58 ms |
| `domains`, staged 5 s before | 9.9 s, no less than unstaged: 25 cores are busy, and the link is idle | 10.6 s | |
| `domains`, with 12 residents of 2 GiB | 9.9 s | | 8.6 s |
| `local-disks`, staged 10 s before | 18.0 s, against a plan of 3.1; one abort; worst pause 344 ms | | |
| `slow-hosts` | 36.1 s; worst pause 210 ms | 35.5 s; 114 ms | |

## Steps in between

- Taking locks off the workers' path gained nothing measurable. Alternating on `domains@20Gbps`, a9a14a4e took 9.51 and 9.47 s, and aef0cc64 9.27 and 9.64.
- A short queue for each disk brought the pauses of `local-disks` under the limit, and cost time: 39.4, 36.7 and 42.4 s.
  The last of these, at e53db80c, is the one run here whose audit failed: 276 chunks had crossed into a rack again, and 159 were reported. 9e5b7908 mends a likely cause, and the four runs after it passed.
- `rough` took 69.3 and 69.1 s shortly before e53db80c, which is 1.39 times its floor. Each run had four aborts, all of moves to or from a host that had just been killed.

## b5535820

The first four rows alternated, with seeds 1 to 3. Brackets give the cores that the machine's hypervisor took, if half a core or more. No run was dropped, and none had an abort.

| drain | Gangway, s | virsh, s | times as fast, by medians (aim) | share of virsh's CPU (aim 0.8) | plan, s |
|---|---|---|---|---|---|
| `large-domain@20Gbps` | 6.81, 6.61, 11.90 (2.8) | 7.40, 7.63, 9.04 (1.1) | 1.12 (1.5) | 0.82 | 6.3 |
| `one-host@25Gbps` | 9.90, 9.91, 9.57 | 11.00, 11.00, 11.07 | 1.11 (1.6) | 0.76 | 10.8 |
| `domains@20Gbps` | 10.97 (0.9), 11.77 (1.3), 8.98 | 10.81 (0.8), 9.54, 8.85 | 0.87 (1.3) | 0.94 | 9.9 |
| `tiny-160@25Gbps` | 12.52 (4.4), 9.95 (3.3), 7.57 | 5.71 (2.8), 5.26 (2.2), 4.20 | 0.53 (0.8) | | 7.7 |
| `crowded@2Gbps` | 28.04 | 41.43, while it was tuned | 1.48 (1.7) | | 26.6 |
| `fleet@500Mbps` | 6.30, 6.54 | 18.2, when 0.2.0 was timed | 2.8 (3) | | 10.8, 10.1 |
| `domains@2Gbps` | 46.20 | 57.0, when 0.2.0 was timed | 1.23 | | 48.0 |
| `local-disks@2Gbps` | 37.24, 34.51, 33.19 | 68.49, 69.16, earlier, with two settings | 2.0 | | 34.2 |
| the same, staged in 34.3 s | 20.15 | | | | 21.6 |

Every aim for speed was missed, and so was the median pause of 65 ms. `rough` was not timed at this commit.
