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

## At `bf3e22bf`

These were timed in the same way, on another idle machine of 32 cores. Every audit passed.

| what | commit | drain, s | core, MB | pause p50, ms | worst pause, ms |
|---|---|---|---|---|---|
| `standard` | `3253054` | 35.9, 37.3, 36.8 | 7,030, 7,020, 7,020 | 14, 14, 12 | 33, 226, 69 |
| | `bf3e22bf` | 37.1, 36.6, 36.9 | 7,050, 7,050, 7,060 | 15, 13, 13 | 225, 315, 191 |
| `demo-libvirt` | `3253054` | 6.25, 6.29, 5.98 | 122, 125, 119 | 77, 67, 67 | 187, 117, 100 |
| | `bf3e22bf` | 7.06, 6.78, 6.79 | 131, 124, 126 | 97, 101, 88 | 166, 132, 112 |
| `bench/libvirt/compare --cap 2Gbps`: Gangway | `3253054` | 7.16, 5.50, 5.78 | 468, 455, 478 | 108, 110, 124 | 269, 181, 279 |
| | `bf3e22bf` | 8.99, 8.80, 7.67 | 485, 484, 475 | 154, 178, 167 | 266, 273, 243 |
| the same: `virsh migrate` | `3253054` | 6.32, 6.11, 6.32 | 1,106, 1,104, 1,106 | 92, 103, 82 | 298, 228, 268 |
| | `bf3e22bf` | 6.32, 6.35, 6.19 | 1,105, 1,104, 1,104 | 90, 100, 95 | 322, 291, 237 |

**The drain of 24 small domains takes 52% longer, and is now slower than `virsh migrate`.** Its median pause is 57 ms longer. The uplink stands idle for about a second early in each run;
which fix causes that is not known. The comparison at 500 Mbps was not repeated.

In one run of `standard`, Gangway reported a longest pause of 722 ms where the lab measured 315 ms. That is not explained.

## At `e62f8c41`

These were timed in the same way, on a fresh machine of 32 cores. Every audit passed.

| what | commit | drain, s | core, MB | pause p50, ms | worst pause, ms |
|---|---|---|---|---|---|
| `standard` | `3253054` | 36.4, 36.6, 36.8 | 7,031, 7,023, 7,025 | 12, 10, 12 | 369, 49, 40 |
| | `e62f8c41` | 36.2, 36.6, 36.2 | 7,051, 7,050, 7,051 | 12, 15, 13 | 65, 196, 56 |
| `demo-libvirt` | `3253054` | 6.34, 6.25, 6.21 | 125, 126, 124 | 78, 80, 74 | 94, 129, 121 |
| | `e62f8c41` | 6.60, 6.99, 7.22 | 127, 130, 135 | 99, 96, 100 | 142, 120, 110 |
| `bench/libvirt/compare --cap 2Gbps`: Gangway | `3253054` | 10.10, 5.53, 5.97 | 468, 479, 471 | 191, 108, 97 | 325, 237, 205 |
| | `e62f8c41` | 8.71, 8.97, 9.22 | 489, 478, 480 | 124, 132, 159 | 254, 304, 290 |
| the same: `virsh migrate` | `3253054` | 6.29, 6.19, 6.26 | 1,104, 1,104, 1,104 | 103, 87, 94 | 283, 289, 295 |
| | `e62f8c41` | 6.18, 6.17, 6.31 | 1,105, 1,106, 1,105 | 98, 97, 85 | 292, 290, 296 |

The costs are as they were: by the medians, none in `standard`, 12% for six domains and **50% for 24**. The machine lost about 4 cores to its host during the drain of 10.10 s.

The fixes that followed were not timed.
