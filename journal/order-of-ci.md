# The order of CI's stages

CI should take under 20 minutes on 32 cores, and should never fail by chance. With about 700 tests that each start a lab, we could not have both.

| order | labs at once | with a warm compiler cache | failures |
|---|---|---|---|
| `make test`, the long tests and clang-tidy side by side (`f6fff927`) | 24 | 17.5 minutes | none in that run. Four in the next, of 26 minutes with a cold cache, in which `make test` was 1.75 times slower |
| the same, beside other work | 24 | | 24, and at least 10, at loads of 300 to 600 |
| **each stage in turn** | 8 to 12 | 26 to 33 minutes | In one run, three scripts, for one mistake in their harness (`2c92d8a1`); its last stage was stopped. In the next, [one test that was too early](chance-failures.md#a-command-just-after-a-store-was-accepted) |

We chose the last, and miss the 20 minutes. A lab's daemons take 2 s of silence for a failure, so on a full machine any test that demands no abort can fail.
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
