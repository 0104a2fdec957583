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
| `afc02fca`, on the machine that gates `main` | 3,428 | 2 | 24 |
| `05d4099b` | 3,469 | 0, but clang-tidy objected to one line | 23 |
| `6cae3ed4` | 3,498 | 1 | 23 |

| test | cause | by chance? | cure |
|---|---|---|---|
| `test_a_base_crosses_into_a_rack_once` | It took for granted that two domains go to two hosts | yes | A file in the way leaves each one host |
| two scripts `…_leaves_a_mount_on_a_disk` | A new default argument in their library hid the fleet that they had put in its place | no | They pass that argument |
| `test_nonsense_crashes_no_daemon…[r02]` | Its hostile host had claimed domains, and then registered as another machine, which is [now refused](bugs/second-machine-takes-a-hosts-name.md) | perhaps | It registers as the same machine |
| `test_a_move_is_redirected…` | [Comparing kernels whole](bugs/next-boot-gets-another-kernel-or-secret.md) kept a move from changing its destination | no | Undone for running domains |
| `test_each_open_defect_names_the_promises…` | Two new scripts named no promise | no | Each names the nearest one |
| `Simulator.Domains.Unreadable`, seed 53 | A drain's own record was unreadable, so its racks dropped their pages. The audit took that for a drain without a fault | no, but each change draws other seeds | That drain may resend, and must count it |
| `Simulator.Administrators`, seed 79 | An owner started a domain on a host that had been called safe. The audit allowed that, but not the autostart that Gangway later made up for | the same | It judges that start by what the host had before it |
| `resends/isolating_a_staged_domain…` | It took for granted that the larger of two domains moves first | yes | A hook holds the second until the first has moved |
| `test_an_event_tells…[destroy]` | [A bug of the product](bugs/destroy-during-a-look-gives-no-event.md), in a window of a few milliseconds | yes | Fixed, with a test that forces it |
| `test_they_go_only_where_enough_are_free` | Its dry run came a second after the destinations' boot, before one of them had given its list. That happened in 5 of 129 crowded runs | yes | It waits until a domain on each destination is listed |

## Disturbed runs

The 136 short end-to-end cases that are new in `84bc1e2d` ran once each under `tools/shake`, at strength 1, two at a time on three cores. None failed.
One run each excludes little.
At `472eb47b` all C++ tests ran twice with every disturbance at strength 2: 2 of 3,428 runs failed, both of the table's last test. The tests that were new at `91050ccc` ran six or eight times in crowded cores, with no failure in 360 runs.

At `afc02fca`, 1,021 of CI's 1,022 labs that are not `large` ran once each with `late+syncs+steps+stalls`, 174 of them at strength 2 and the others at 1.
Another 41 runs, of tests that looked fragile, also had `wakes+libvirt`. And 107 short tests ran with `late` alone at strength 3. Of these 1,169 runs 17 failed:

- Three were wrong tests, which are the first three rows below.
- **Fourteen were starved**, since up to 16 labs shared five or seven cores. Their stores timed out for minutes. Each of those 13 tests then passed at strength 2 on two cores of its own, several in a tenth of the time. Give each lab a core.

| test | what the disturbance showed | cure |
|---|---|---|
| `same_damage_on_two_members_is_believed` | It raced the coordinator's tidying, which rewrites an old cordon within 5 s. A sleep of 7 s fails it too | An unreadable roll holds that rewrite off. Without the checksums it still shows the defect |
| `isolating_a_staged_domain_resends…` | It took for granted which of two guests goes first | A hook holds the second |
| `test_a_running_guest_takes_its_iso…` | Its return had the default limit of 300 ms for a pause | 60 s, like its drain. So has the last drain of `repeated_acceptance_of_a_backup_waits_for_ever` |
| `test_a_neighbour_can_test_its_guesses…` | Nothing, but it took a log's existence for its first pages | It waits for the pages |
| `test_no_revision_of_an_accepted_store…` | etcd's lead changed during one of the test's own reads | It repeats the read |
| `RollTest.…IfTheStoreGetsWritesTwice` | In 7 of 106 runs at strength 4, a request found the coordinator's cache 3 s behind. We first took that for a false alarm. With slow syncs, etcd is silent for 1 s under the first moves' doubled writes, which ends the watch, and the next one takes 3.5 s to begin | The test asks again, as the command does. The watch is unchanged |
| `CancelSwitchover.GuestThatIsTooSlowToRead…` | A stall of 80 ms fell into the stop of a pause, so that pause was rightly not blamed on its reading, and the guest got a third | None: a false alarm |

**Not traced:** `Faults.HostThatIsNamedForAnImageWhichItNeverSawGetsIt` failed once on a crowded machine, where the host's log was missing. It then passed 316 times, 200 of them disturbed.
It waited for a line that the image's other mirror may write too. In 144 more disturbed runs no mirror wrote it first, so that cause is unproven. The test now waits for the host's own log as well.

The 37 labs that are new or changed since `afc02fca` ran six or seven times each at strength 2, also with `libvirt`, and nine C++ tests of that time 18 times each. Only this one failed:

**Not traced:** `test_the_check_is_skipped_if_the_old_disks_cannot_be_read`, in 2 of 16 crowded runs. The move aborted with "tracking the writes to its disks: libvirtd did not answer in 20.0 s", and the test took that abort's last call for the handover.
Both times the unanswered call began 3 s after the quiet stop, so probably near the pause. `RunningFleet`'s relay holds such a call while it writes to the disks, so the cause may be in the relay or in the product. Other tests of that fleet may be exposed too.

**A lead:** in the starved labs the store's lead changed hands up to 44 times in three minutes, because [the probe of a disk](../src/etcd/supervisor/disk_probe.cc) also times the wait for a core, and a new leader may hand on at once. Whether that makes an overload worse was not measured.

A review proposed raising a full rack's lowest cap to 8 Mbps, since pages got 48.8% of 7. They can now be granted 52%, and three runs of that test passed after 4 s of its 25. So the cap stays.

At `315adf16`, 4,000 new seeds of the default workload and 2,000 of `--administrators` had no objection.
