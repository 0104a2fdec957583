# What the fixes since 0.2.0 cost the main job

`bench/libvirt/table results domains@2Gbps --way gangway`, alternately on both commits, on an idle machine with 32 EPYC cores and 126 GiB. Every audit passed, and no move aborted.

| seed | `67402373` | median and longest pause | `c54cf7a0` | median and longest pause |
|---|---|---|---|---|
| 1 | 46.50 s | 89 and 124 ms | 46.10 s | 82 and 114 ms |
| 2 | 46.56 s | 86 and 163 ms | 46.05 s | 91 and 132 ms |
| 3 | 46.32 s | 80 and 126 ms | 46.23 s | 89 and 120 ms |

No cost shows. The cap bounds this drain, whose floor is 42.1 s, so it would hide more work for the CPU. Drains that cores bound, and those of tiny domains, were not timed.
