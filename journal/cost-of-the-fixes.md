# What the fixes cost

The fixes since `3253054` were made for correctness alone, and nothing was done to win time back. Each bug's [file](bugs/README.md) says what its fix costs in availability.

## `standard`

`gangway-lab run scenarios/standard.toml --seed 901`, on an idle machine of 32 cores. The two commits were timed alternately, three runs each. Every audit passed.

| commit | drain, s | core, GB | pause p50, ms | worst pause, ms | the daemons' CPU, s |
|---|---|---|---|---|---|
| `3253054` | 38.5, 36.5, 40.1 | 7.02, 7.02, 7.03 | 15, 13, 15 | 372, 474, 656 | 378, 355, 377 |
| `101398d` | 36.4, 36.1, 36.8 | 7.05, 7.06, 7.05 | 13, 14, 13 | 31, 36, 65 | 367, 369, 360 |

About 0.4% more bytes cross the core. No other cost shows. We claim no gain: in two of the older commit's runs a host's disk was slow, and all hosts of the lab share one disk.
The older commit's long pauses are not explained. `standard` has emulated guests, so it says nothing of what libvirt's domains pay.

## `demo-libvirt`

Six small libvirt domains under software emulation, timed in the same way. Every audit passed.

| commit | drain, s | core, MB | pause p50, ms | worst pause, ms | the daemons' CPU, s |
|---|---|---|---|---|---|
| `3253054` | 6.1, 6.1, 6.5 | 121, 121, 130 | 74, 69, 77 | 134, 101, 102 | 26.3, 24.8, 23.6 |
| `dd8a0df` | 6.8, 7.2, 6.9 | 123, 136, 122 | 103, 103, 91 | 237, 166, 173 | 29.0, 28.1, 24.6 |

**This drain takes 12% longer, the median pause is about 30 ms longer, and the worst about 70 ms.** The latch, the holder and the checks of the disks are new in a domain's pause; we did not time them apart.
The comparison with `virsh migrate` has not been repeated.
