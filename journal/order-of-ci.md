# The order of CI's stages

CI should never fail by chance, and may take longer for that. About 900 of its tests each start a lab.

## Now: all stages at once, and cores of its own for each test

In turn, the stages took 29 minutes, and left over half of the cores idle. Side by side they failed by chance, as the next section shows.
Both came from sharing: a lab could not know how much of the machine it would get.

So each core is now a lock (`tests/own_cores.py`). A test waits until it holds enough of them, and runs on those alone.
It then sees the same machine on 2 cores as on 32, and `taskset` repeats its conditions. No test's limits or timing changed.

| who | cores |
|---|---|
| a test with a lab | 2 |
| the emulated KVM host, and the independent checker | 4 |
| a large lab | 6 |
| each of the two runs of ctest | 8, for all of its tests |
| clang-tidy | all, before any test begins |

Each stage, and each worker of pytest, has a session of its own, since Linux shares the cores out by sessions. A review measured 2 to 3% of a contended core for a process in a shared session, and 33% in its own.

libvirt gives each QEMU the affinity of the whole machine, so `taskset` did not confine a lab. The lab now puts libvirtd in a cpuset.

| option | why not |
|---|---|
| One core for each lab | Nine sampled tests passed so. But the coordinator allows two ends of moves for each core, so no test would move two domains at once |
| Three labs on each four cores | It needs a third fewer cores. But a test's share would again depend on its neighbours |
| Fixed cores for each stage | The stages' lengths change with every new test, and the cores of a stage that has ended would be idle |
| 30 s of silence for labs that inject none | It changes the timing of tests, and would hide a daemon that stalls |

**A wrong guess.** We let eight large labs ask at once. The queue serves one caller at a time, so on 17 cores they kept every other lab waiting, and the KVM test had not begun after 150 s.
Now one runs for each 16 cores.

## Before: each stage in turn

| order | labs at once | with a warm compiler cache | failures |
|---|---|---|---|
| `make test`, the long tests and clang-tidy side by side (`f6fff927`) | 24 | 17.5 minutes | none in that run. Four in the next, of 26 minutes with a cold cache, in which `make test` was 1.75 times slower |
| the same, beside other work | 24 | | 24, and at least 10, at loads of 300 to 600 |
| **each stage in turn** | 8 to 12 | 26 to 33 minutes | In one run, three scripts, for one mistake in their harness (`2c92d8a1`); its last stage was stopped. In the next, [one test that was too early](chance-failures.md#a-command-just-after-a-store-was-accepted) |

We chose the last, and missed the aim of that time, 20 minutes. A lab's daemons take 2 s of silence for a failure, so on a full machine any test that demands no abort can fail.
Leaving the 500 long end-to-end tests out would meet the aim. We kept them, since they are the only tests of most bugs that were fixed.

## The four failures

Each had its own cause, which was removed: [a slow disk taken for hung, a missed fault, a breakpoint with two places](chance-failures.md), and a volume in Nova's lab that one host gave to root while another needed it (`5d7cb92b`).

One cause made all tests late. Linux gives each session one share of the cores, and each lab has its own session. The emulated KVM host ran six threads at nice -10 in pytest's session.
On a full machine, the tests' own processes got what it left of that one share. It now has a session of its own.

## A wrong guess: the disk

The failed labs' logs had slow syncs, so we put all labs on an ext4 file system in memory, on a loop device. A probe synced 4 KiB ten times a second on both disks, for two minutes, at loads of 150 to 280:

| disk | median | worst |
|---|---|---|
| the machine's own, with builds and a few other labs | 2 ms | 133 ms |
| in memory, with 12 labs | 8 ms | 146 ms |

The loop device's threads wait for cores as everything else does. We dropped that before it was committed.
