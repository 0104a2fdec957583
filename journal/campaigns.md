# A sample of the campaigns, on the new data path, scheduler and local disks

`make campaigns` has about 1,200 labs without Nova's, and most take 10 to 60 s. Four cores and 80 minutes were at hand, so **about an eighth of them ran**.
Two labs ran at a time, on two cores each, beside the simulator. Other work kept the machine's load at up to 260.

No audit failed, and no test. One case of `failover` missed its aims, and its cause is not known.

| campaign | commit | ran | result | minutes |
|---|---|---|---|---|
| `all-faults` | both | 52 of 236 | passed | 27 |
| `slow-tests` | both | 48 of 328 | passed | 20 |
| `slow-scripts` | both | 31 of the 148 that are not Nova's | passed | 24 |
| `failing-calls` | `afc02fca` | 2 of 4, with `SEED=3 STRIDE=29`: a quarter of the usual calls | passed | 11 |
| `failover`, on four cores | `afc02fca` | 1 of 20, with seed 9102 | **missed**, and met the aim for its length in five repeats | 13 |
| `stalls` | `afc02fca` | 1 of 15 | passed | 4 |
| `xfs` | `afc02fca` | 6 of 132 | passed | 2 |
| `backports`, libvirt 11.3 | both | 13 of 327 | passed | 3 |
| `kvm` | `afc02fca` | the case `6.1` of 14, with 2 drains of 32 | no page differed in 4 moves | 4 |
| `newer-etcd` | `afc02fca` | all | passed; 2 of the 84 C++ tests were skipped | 16 |
| `services`, on libvirt 9.0 | `afc02fca` | both tests | passed | 2 |
| `year` | `afc02fca` | 10 drains of 100, with seed 9101: too few to judge growth | no objection | 5 |
| `idle` | `afc02fca` | all | passed | 1 |
| `full-racks` | | nothing | | |
| `make demo`, `make demo-libvirt` | `afc02fca` | once each | both audits passed | 3 |
| the simulator, 13 workloads | `afc02fca` | 6,970 seeds, between 71000000 and 71082999 | none failed | |
| the same | `3833033f` | 1,620 seeds, between 72000000 and 72017999 | none failed | |

"Both" means some tests at `afc02fca`, and others at `3833033f`. [campaigns-sample.txt](campaigns-sample.txt) names each test that ran, so the next run can begin with the others.

The sample at `afc02fca` was drawn at random. At `3833033f` it favoured losses of power and autostarts, since [their check](autostart-check.md) had just changed. These were never drawn:

- the cases of `all-faults` that CI runs;
- `test_daemon_memory.py`, `test_stock_guest_disk.py`, and 29 of the 30 cases of `test_each_call_is_crossed`. The one that ran took 8 minutes;
- scripts that are known issues, take many minutes, or need whole machines, an earlier release, Ceph or much memory.

## The case that missed

`kill:destination` took 129.0 s, where the run without a fault took 42.6. It stalled for 4.55 s, and its worst pause was 603 ms. Two moves were aborted, and 31 pages resent. Its audit passed.

`failover` deleted that lab's folder, so nothing could be traced. It now keeps the folder of a case that misses.

Five repeats of that scenario with that fault took 42.2 to 45.8 s, and their audits passed. Their stalls were not computed. In three of them, pauses passed the limit of 300 ms, with 434 ms at worst.

The machine's disk was busier around the slow run: Linux's pressure of I/O averaged 16% over those five minutes, and 1 to 5% in the repeats. That does not show that the load was the cause.
Run the whole of `failover` on an idle machine.

## What was repaired

`xfs` failed at once on a machine without xfsprogs. It now installs that package.
