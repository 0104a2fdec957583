# Runs of CI

Each full run of `.ci/run` in a fresh clone, on 32 otherwise idle cores. A run that passes does not clear one that failed, so each failure has its cause here.

| commit | passed | failed | minutes |
|---|---|---|---|
| the source of `84bc1e2d` | 3,253 | 1 | 22 |
| `05f16529` | 3,341 | 4 | 22 |
| `d3c4cb00` | 3,350 | 1 | 22 |
| `02add74b` | 3,351 | 0 | 22 |
| `02add74b`, on the machine that gates `main` | all | 0 | 24 |
| `91050ccc` | 3,423 | 2 | 23 |
| `402616d3` | 3,430 | 0 | 21 |
| `81d32aa7` | 3,430 | 0 | 22 |

| test | cause | by chance? | cure |
|---|---|---|---|
| `test_a_base_crosses_into_a_rack_once` | It took for granted that two domains go to two hosts | yes | A file in the way leaves each one host |
| two scripts `…_leaves_a_mount_on_a_disk` | A new default argument in their library hid the fleet that they had put in its place | no | They pass that argument |
| `test_nonsense_crashes_no_daemon…[r02]` | Its hostile host had claimed domains, and then registered as another machine, which is [now refused](bugs/second-machine-takes-a-hosts-name.md) | perhaps | It registers as the same machine |
| `test_a_move_is_redirected…` | [Comparing kernels whole](bugs/next-boot-gets-another-kernel-or-secret.md) kept a move from changing its destination | no | Undone for running domains |
| `test_each_open_defect_names_the_promises…` | Two new scripts named no promise | no | Each names the nearest one |
| `Simulator.Domains.Unreadable`, seed 53 | A drain's own record was unreadable, so its racks dropped their pages. The audit took that for a drain without a fault | no, but each change draws other seeds | That drain may resend, and must count it |
| `Simulator.Administrators`, seed 79 | An owner started a domain on a host that had been called safe. The audit allowed that, but not the autostart that Gangway later made up for | the same | It judges that start by what the host had before it |

## Disturbed runs

The 136 short end-to-end cases that are new in `84bc1e2d` ran once each under `tools/shake`, at strength 1, two at a time on three cores. None failed.
One run each excludes little. The older labs have not been shaken.
At `472eb47b` all C++ tests ran twice with every disturbance at strength 2: 2 of 3,428 runs failed, both of the last test below. The tests that were new at `91050ccc` ran six or eight times in crowded cores, with no failure in 360 runs.

| test | what the disturbance showed | cure |
|---|---|---|
| `test_no_revision_of_an_accepted_store…` | etcd's lead changed during one of the test's own reads | It repeats the read |
| `RollTest.…IfTheStoreGetsWritesTwice` | In 7 of 106 runs at strength 4, a request found the coordinator's cache 3 s behind. We first took that for a false alarm. With slow syncs, etcd is silent for 1 s under the first moves' doubled writes, which ends the watch, and the next one takes 3.5 s to begin | The test asks again, as the command does. The watch is unchanged |
| `CancelSwitchover.GuestThatIsTooSlowToRead…` | A stall of 80 ms fell into the stop of a pause, so that pause was rightly not blamed on its reading, and the guest got a third | None: a false alarm |

**Not traced:** `Faults.HostThatIsNamedForAnImageWhichItNeverSawGetsIt` failed once on a crowded machine, where the host's log was missing. It then passed 316 times, 200 of them disturbed.
It waits for a line that the image's other mirror may write too, but no log shows that this was the cause.

A review proposed raising a full rack's lowest cap to 8 Mbps, since pages got 48.8% of 7. They can now be granted 52%, and three runs of that test passed after 4 s of its 25. So the cap stays.

At `315adf16`, 4,000 new seeds of the default workload and 2,000 of `--administrators` had no objection.
