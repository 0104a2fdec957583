# Tests that failed by chance

At `c405c1f`, 2 of 1,072 tests failed in one run of `make test` on an idle machine. Both had passed on loaded machines, where the system is slow
beside its tests. This entry lists each such failure, and its cause.

## Defects of the system

| test | cause | cure |
|---|---|---|
| the doctor's trial | A drain moved the test domain away while the trial was checking it. Only the trial's moves looked for a drain, and only for an open one, so the trial reported "No such process" | The trial gives way in every step, to any drain that has begun since. Wrong memory is still reported as such. The test forces this order by suspending the domain |
| `RecoveryTest.AHostThatIsOnlyAwayKeepsItsGuests` | The cache showed a restart before the store had answered its write. The guest's room then counted twice, its host seemed full, and the next guest went to another rack | The reservation ends as soon as the record has changed. A new test failed 5 times of 5 without that |

## Tests that were wrong

| test | cause | cure |
|---|---|---|
| a hostile destination reads a log | Its reads shared a cap of 2 Mbps with the drain that was emptying the log's holder. Both took 26 s, and the log was deleted first | The guests are held, the drain is paused, and the hostile host never finishes its replica |
| `CancelSwitchover.PagesThatWereLeftGoInAnOrdinaryRound` | It read 4 MB of an image back in one call, at the move's cap of 8 Mbps. A budget saves only 12 ms of unused time, so a starved process gets a small part of the cap, and the call timed out | The cap is raised when the move has ended |
| a mount that outlives a loss of power | Another lab's mount namespace kept the disk's new mount alive, so `mount -o loop,ro` found its device busy | It mounts a copy of the disk. It still fails if the old mount can write |
| every certificate is replaced | It began its drain before the daemons had cut the connections of the revoked certificates, which they do every 2 s. A leader lost its hosts, and 30 pages crossed twice | It waits for the cuts. The guide now says that revoking during a drain can cost resends |
| nonsense for every daemon | A daemon that hung up in the middle of a batch changed all later random messages | Each batch is made before it is sent |
| the phase `loading` of a domain's faults | It slept for 0.5 s | It waits until the destination has the device state |
| a suspended domain; the phase `copying`; the trial's interruption and damage | Each had to act before a short move had ended | A breakpoint holds the move |
| open moves leave a slow host | It slowed a fixed host, which need not have an open move | It slows the host with the most |

Only the first four of these were seen to fail. The others were found by reading.

## How they were found

- **Repeating a test does not show that it waits for the right thing.** The first cure of the hostile destination's test passed 11 times of 11, although
  its breakpoint was one that emulated guests ignore. It failed once the test was made late: a hook of Python's slept for up to 1.5 s before
  two in five of its commands. That stands in for a faster machine.
- The timeout was first taken for a grant that never came. It did not recur in 120 runs on a loaded machine. It came at once in a process
  that was let run for a twentieth of the time, and went with the cure.

## Runs

These were made between `c9630dc` and `97d87cf`, at load averages of 30 to 285 on 32 cores. They leave out `tests/kvm`.

| tests | runs | failures |
|---|---|---|
| end-to-end, the whole suite or its newer files; 155 of the runs were made late | 2,544 | 5: the mount, the certificates, the first cure of the hostile destination, and two missed faults |
| end-to-end, single tests after a change | 210 | 5, all while the hostile destination's test was being cured. Its last version passed 24 times of 24 |
| single C++ tests | 27,101 | 1: the room that counted twice |
| all of `ctest` | 3 | none |

## Not mended

- The nonsense must end before its slow drain does. It takes about 90 s, and the drain was still open after 280 s.
- The phases `deciding` and `syncing` still end with a short sleep. That decides where the fault lands, and not what is required.

## After the clean-up

`Etcd.GoesOnWhileAnyOneMemberIsStopped` read an old value once, at `9ef4a86`. It wrote one key again and again without a condition, and a member that wakes carries out the write that it was
sent while it was stopped. The client says that a write may take effect at any later time. The test now writes a new key in each round, and reads all of them.

## After the fixes that followed 3253054

| test | cause | cure |
|---|---|---|
| `test_power_is_lost_on_any_set_of_hosts_before_the_commit` | It cut the destination's power 3 s before the mirror's. The guest was rightly restored on the mirror, and lost again | It cuts the destination last |
| `accepted_backup_doubles_a_silent_hosts_guest` | It took a dead guest for alive. The guest's host was off, so most likely another process had its id | It looks at the process's arguments |
| `StallsTest.TheReplicaOfAGuestThatIsBeingDeletedHoldsUpNoDrain` | A simulated host that had gone away still finished a deletion | Such a host reports nothing |

Three more were defects of the system: [a descriptor](bugs/own-descriptor-taken-for-a-foreign-one.md), [a flood](bugs/flood-pushes-a-host-out-of-its-rack.md) and [a DIMM](bugs/domain-with-a-freed-block-is-refused.md).

## A fault "at 25%" that missed

At a load average of 110 to 280, cases of `test_one_fault` failed, since "there is no source". The last nine moves ended within 1.5 s, before the lab had learnt who was moving.
The first cure kept one guest from being stopped while the lab asked that. It did nothing: emulated guests ignore that breakpoint, and a late lab set it late. `pause rack-lead at 25%` missed again.

One guest now has a breakpoint between its resume and its commit, from before the command on. It is let go only when another guest is certain to reach its own, or when the fault has struck.
To test this, the lab's thread was made to sleep until 5 s after the last guest had left. Two cases of three still missed, because `vm list` gives a guest that awaits its commit no destination.
The lab now also takes its targets from such moves, and three cases of three struck.

## The scripts of `tests/defects`

Only the first of these was seen to fail. The others were found by reading.

| scripts | cause | cure |
|---|---|---|
| `virsh migrate` after a cancelled drain | "Another migration job is already running". The source's daemon begins one more job after its quiet stop, before it ends the move. The script saw the 10 to 40 ms between the two jobs | `await_end_of_abort()` waits until that daemon has logged the end of each move |
| twelve that restore a backup | A mark that appears after its file was removed may be a second old, and is not yet synced when its host loses power. Three scripts took the hosts that were live just then | `await_marks()` waits for a revision, on named hosts, and syncs it |
| eight that publish a label and then cut the power | A publication of over 0.1 s leaves a mark beside the disks for a moment, which rightly forbids a restart | `publish_label()` waits until it has gone |
| four that suspend a domain while libvirtd fails | `vm list` may say `suspended` of the moment before libvirtd resumed it | Within the same 10 s they also wait for the end of the move and of its hold |
| `all_live()`, and five scripts | They parsed stdout and stderr together. After 3 s `gangway` says there that it waits for a coordinator | `json_in()` |
| `clocks_set()` | It slept for 0.3 s after a kill | It waits for the death |
| single ones | A process id that another may get; a leader, a mirror's log or a rack's view that is not there for a moment; a file that goes between a list and a `stat` | Each waits for that thing |

## The end-to-end tests, read for what they wait for

Only the first two of these were seen to fail, and [a defect of `gangwayd leave`](bugs/leave-fails-although-it-gave-the-domain-back.md). The others were found by reading the tests beside the daemons' code.

| test | cause | cure |
|---|---|---|
| `test_no_rack_is_safe_while_an_accepted_backup_lacks_a_host` | `await_marks()` waited for three hosts of six. Another had no mark yet, and so could not dispute the backup | It waits for every host to save two marks, since the first may be an old one, and syncs their folders |
| the same, and two others that drain after `store accept` | A host is live a little before its check-in ends its dispute, and until then its rack is not safe | `await_check_ins()` |
| the backup that is restored as documented | It stopped accepting once all hosts were live, although one might dispute later | Every host has a later mark, and it waits for all three disputes |
| all that restart daemons with other settings | They went on before the daemons were live. A drain could find no destination, and a host that then lost power could still be noted as unattended | `Fleet.restart()` waits until they are ready, live, and no longer noted. A new `Fleet` waits for its hosts too |
| a probe that had called a live host off | It cut the power before that note had been taken back | It waits for that |
| a probe that has said "on" | It counted an event that is written after the doubt has left the list | It waits for the event |
| all that change the power probe | A probe that was run while its file was empty said "on" | The file is renamed into place |
| polls of a domain's job, and first calls to a new libvirtd | libvirt's error ended the wait | `has_no_job()` and `wait_for_libvirtd()` |
| nobody can resume the source's copy | It killed the daemon once there was a job, whose holder is started a little later | It waits for the holder |
| a copy that ended with its daemon | A second attempt could overtake `drains cancel` | Incoming QEMUs are held meanwhile |
| a change that is marked beside the disks; an empty store | A mark is removed, and a line is logged, a little after the list has changed | They wait for those |
| a guest for a host that is off | A rack that has lost its leader may have no live host for a moment | It waits until only that host is silent |
| the observer of a domain | Process ids come round in half a minute, so a killed copy could seem to run again | A process that has ended stays so |

All 136 were then run while their daemons and libvirtd were stopped at random, one at a time, for up to 0.7 s. One failed: `renamed_hosts_delete_their_replicas`.
An old name still counted as live when the first new one did, so the image was given to the new names. With the old names back, it was out of reach.
Both scripts that rename a rack now wait until no old name is live. Gangway itself still does not find an image that the store has under a host's former name.

## A word in a lab's path

A test replaced "raw" by "qcow2" in a disk's XML, and its lab's random folder was `gangway-test-ffzraw5l`. The folders' names now use only characters that spell no such word.

## Replicas that were counted late

`Faults.ResendIsCountedThoughTheRackHasLostAllRecordOfTheFirstCrossing` counted an image's replicas a second after its commit. A host had just found the damage that the test does to another image,
and had withdrawn this replica until it had checked it again. The small cluster now counts and reads the replicas that the commit named.

## A call that was never sent

`test_a_direct_read_that_begins_after_the_quiet_stop_lands_in_the_pause` failed once in CI, and passed 60 times of 60 afterwards. That was [a defect of the system](bugs/call-to-libvirtd-is-never-sent.md), and could have struck any test that moves a domain.
The guest's console showed that QEMU had run throughout the 20 s, and libvirtd had logged no wait for a job, so the request could not have reached it.

## A known issue that hangs

CI runs the known issues as a shell's background job, which ignores SIGINT. A script that outlasted its limit was therefore killed without taking its lab down. Each script now starts with that signal's default action.
With scripts made for the purpose, a known issue that passes, fails in its set-up, is killed, hangs, prints any bytes or leaves a process behind did not fail the run.

## With late calls to libvirt

A preloaded library delayed 15 to 40% of the calls that `gangwayd` makes to libvirt, by up to 1 s. In most runs it also delayed its syncs and renames.

| test | cause | cure |
|---|---|---|
| two that drain a domain, three times | [A defect of the system](bugs/finished-drain-is-not-safe-for-a-moment.md) | See there |
| both of `test_domain_volumes.py` | They labelled a domain as soon as it was listed, and one that is still `found` takes no label | They wait until it runs |
| the lab's `is_alive()` and `kill()`, by reading | Most process ids go to threads. One that got a dead process's id passed for that process, and a signal to it would hit its whole process. `kill()` could also wait for an id's next owner | A thread is no process, and `kill()` compares times of birth |
| nothing is left after an interruption, by reading | It could wait for an id's next owner | It compares times of birth |

This does not explain [the SIGKILL](promise-check.md) that once ended a daemon. No place was found that signals an id long after its process has ended.

## A libvirtd that crashes

`test_the_image_of_a_domain_that_is_destroyed_in_its_move_is_not_put_back` failed once, under load: libvirtd 9.0 died in its `virsh destroy`. It did not recur in 60 runs.
It did in 8 of 12 in which QEMU was stopped first and then killed, so that it could not report its migration as failed. A debugger showed a segmentation fault under `qemuMigrationSrcPerform()`, after the domain had ended.
An independent review got the same crash in 5 of 10 runs with plain `virsh migrate`, and no Gangway. Gangway had done the right thing in the run that failed.
The three tests that destroy a domain in that phase no longer need libvirtd's answer, or libvirtd afterwards. One of them waits for its drain only while libvirtd lives. Otherwise they demand the same of Gangway, and each passes when the crash is forced.
`tests/maintenance` and `tests/libvirt/all-faults`, which CI does not run, can still meet that crash.

`hook_waits_for_a_full_disk` met it later, and failed. A source now asks libvirt before it settles a move, so its `after_move` hook waits for libvirtd, and nothing in the lab restarted that.
Both scripts of that hook now restart a libvirtd 9.0 that has crashed, as systemd would. Each passes when libvirtd is killed there. Neither shows any longer that the hook runs without libvirtd, which it does not.
`test_the_second_hook_of_a_domain_that_died_with_libvirtd…` forces that case: the host is not safe, and the hook runs once libvirtd is back.

## Daemons that shut down unasked

Two tests each failed once in a full run, because a process had ended cleanly, as after a SIGTERM. Neither Gangway nor the lab sends those processes one.

- In `test_a_domain_that_came_back_from_a_handover_stays_defined_when_it_stops`, at `4307ef3a`, it was the destination's libvirtd.
- In `test_a_move_that_is_aborted_while_qemu_is_slow_to_stop_the_guest_lets_it_run_on`, at `357d805d`, it was the source's `gangwayd`. Our first guess was a crash among the overlapped steps of an aborted pause.
  But its log ends with "stopping on SIGTERM", and its exit status was 0.

All labs of a run shared 32,768 process ids. In the second case the ids went from 31,766 round to 2,282 in 3.4 s, so each came back about every 30 s, mostly for a thread. A signal to a thread's id reaches its whole process.
And libvirtd [signals the ids of QEMUs that have ended](libvirt-lab.md#tiny-domains), which many tests provoke by ending a QEMU while its libvirtd is down or frozen. The sender was not recorded, so the cause is inferred.

A run of the tests now has a PID namespace, with 4 million ids (`tests/conftest.py`). At that rate a run uses a fifth of them.

## Pages that a frozen host did not keep

`test_one_fault[pause holder at 25%]` failed its audit in one of four full runs, at `c3f416d4`: "31 pages reached r02-h01 and were never kept, though no fault struck it".
That host was the paused one. All 12 guests moved, and the report had the 31 pages as lost in flight.

The audit was wrong. By the run's own logs, the host read that batch 8 ms after it was thawed, and the drain returned 26 ms later. The batch had lain in its socket for 6 s, and its source
had given up after 2 s. A batch counts as kept once a mirror has it, and a mirror rightly takes nothing from a host that has not rejoined its rack. The audit excused a batch from before the thaw,
and a thaw after the drain's end, but not a thaw just before that end. This test's drain lasts 10.1 s, and its fault ends at 10.1 s.

Reading found two more forms. A partition and a one-way link hold bytes back in the same way. And a host that rejoins between the count of resends and the drain's end does keep its batch, which the count
has then missed, as the report says that it may have.

The audit now takes a batch as held back if such a fault had struck its own host, the drain ended within 10 s of that fault, and no guest was paused for that host afterwards.
If it was kept, the count may miss it only if its mirror got it after that count, and never by more than the pages that are reported as lost in flight. The first fix lacked those two conditions, which a review found. A test in `tests/lab/test_audit.py` replays these six cases, and shows that each condition is needed. The failed run's record now passes.

## Labs that starve each other

Two full runs beside other work, at loads of 300 to 600, had 24 and at least 10 failures.

| tests | cause | cure |
|---|---|---|
| up to 17 C++ tests with etcd, within two minutes | 33 of them ran beside the start of 16 labs, and their members were taken for down | The long labs start after the C++ tests |
| those with 32 hosts or hundreds of guests | Linux's autogroups give each lab the same share of the cores, whatever its size. A drain of 640 guests took 3.4 s alone, and over 600 s there. With a tenth of a core, its 45 daemons could not even keep a coordinator; they finished 14 s after the load had gone | They run after the other labs |
| nonsense for every daemon | The slow drain ended first | Its guests are three times as large |
| an accepted store hides no guest | It read from a member that was still a learner | It waits until that member answers |

At a load of 120, 3 of the 236 cases of `all-faults` failed. A QEMU loaded its state after SIGSTOP had been sent, probably because the signal had not yet stopped all of its threads; the tests now wait for that.
libvirtd 9.0 crashed as described above, and the test now restarts it. The third was a defect: the start hook let a placeholder through, whose QEMU then failed with an error that named no cause.

## A slow disk that was taken for hung

`test_open_moves_leave_a_host_that_becomes_slow` failed on an overloaded machine. Its disk, at 20 kB/s, was declared hung after 10 s, and found slow only after 18 s, so three moves aborted.
The test had only ever passed because the moves left first. That was a defect of the system, since a slow host has not failed. The three cures were tested only together.

| what counted as one call that hangs | cure |
|---|---|
| The health probe put four writes of 1 MiB ahead of the logs' own, which is 200 s at that rate | Its first write goes in pieces that grow from 4 KiB, and stops after 300 ms |
| A log wrote all that had queued in one call, up to 8 MiB | It writes what the last write's speed allows in 2.5 s, and at least one frame |
| A call waited behind those of other logs | Its time counts from when it is the oldest |

`test_disks_that_are_very_slow_are_not_taken_for_hung` holds a whole rack at that rate for 40 s. Before the cure, its first aborts came within 15 s.
Why the verdict was late is not known. Most likely the hosts were short of cores, and such a host does not judge a disk.

## With a late test and late daemons

The newer end-to-end tests were run with stalls of 3 s in the test's process, while the main threads of their daemons, libvirtd and etcd were stopped in turn for up to 250 ms. None failed for that. These were found by reading:

| test | cause | cure |
|---|---|---|
| `test_on_separate_machines_with_a_power_loss` | It cut the power once a guest had arrived. The drain could end first, and then nothing waited for a restore | One guest is held until the machine is back |
| a domain that had not begun to move goes down | It let a held guest go on as soon as `drains pause` returned, which may be before that move is aborted | It waits for the abort |
| any lab with domains | One `vm list` of over 10 s ended its start | That call has the whole time of the start |

## The scripts of `tests/defects`, made late

They were run in two ways. In one, a tracer held random processes of the lab for up to 3 s. In the other, the script slept for 2 to 4 s before each of its commands.
A script that fails now keeps its logs.

| scripts | cause | cure |
|---|---|---|
| `old_list_of_images_suspends_a_domain`, in 1 of 12 runs; by reading, two more | The breakpoint `paused` has two places. If the daemon's suspend comes before QEMU's own stop, it is reached only once the state is saved. libvirt then does not resume the domain of a daemon that dies | They kill the daemon at `stopping`, in a move without a quiet stop |
| `suspend_just_before_libvirtd_fails_is_undone`, and any that holds a move by stopping a daemon | A defect of the system. The coordinator gave up on a rack after 5 s of its leader's silence, whatever `failure_timeout` was, and aborted its moves | It waits for that timeout and 3 s more |
| `unfinished_arrival_is_lost_with_run_dir` | The destination was made deaf to the store. If a call timed out before the handover was sent, no connection was left for that | A relay holds its first call to libvirt after the decision |
| `host_stalls_its_own_racks_drain`, once at a load of 400 | It allowed the drain 35 s. That run left no logs, and 13 runs with stalls passed. A leader grants nothing while the store is too slow to confirm it, which would explain it | None, since the cause is not proven. The limit was raised, and put back after a review, as were those of 17 other verdicts |

One failure came from the method. A daemon cannot begin to track the writes of a QEMU that has a tracer, and so makes no quiet stop. QEMUs were left alone after that.

## A command just after a store was accepted

`test_a_new_store_ends_no_copy_until_the_administrator_has_settled_the_move` failed once, on a quiet machine. It gave `vm settle` as soon as the source followed the new store.
The destination's rack had only just got a leader, so the command was rightly refused. The test now waits until every host is live, and has checked in.

## A tracer that starved the daemon's loop

`test_all_domains_move_although_storage_is_slow_and_other_hosts_hang` had one abort in a full run: a destination was silent for 2 s. Its trace shows no access to the slow storage on the loop's thread.
The test delays calls with `strace`, which stops every thread twice in every system call. At each stop the tracer and then the thread wait for a core.

We ran the test on two cores beside 24 busy loops, and sampled how long the loop stayed away from `epoll_wait`:

| tracer and loop | longest turns | median pause |
|---|---|---|
| at the usual priority | 1.1, 1.2 and 1.8 s | 3.9 s |
| at nice -20 | 0.1 s | 3.1 s, as on idle cores |

The abort itself did not recur in those runs. The test keeps its delays and still allows no abort. It now also fails for any delayed call on the loop's thread.

## A flood that outlasted its drain

`test_a_hostile_host_cannot_exhaust_a_daemons_memory` took 261 s in place of 22, by when its drain had ended. Its victim logged no disconnection in that time, so it stayed under its limit.
It reads no more from a connection while that one's calls wait, for 4 s each time. Two such waits on each of 30 connections make up the difference.
The test now sends the same calls on all 30 connections at once. Its assertions are unchanged.

## A status that lasts milliseconds

Two scripts polled for libvirt's first status of an arrival, and then stopped libvirtd. One of them missed that moment once. `strace` now stops libvirtd as it renames that file, and eight runs of eight passed beside a full build.
In `check_of_the_hook_kills_a_starting_libvirtd` it holds libvirtd in the write of its pid file. That script fails if the daemon signals without looking.

## A tracer that never struck, and a definition that went away

`kill_libvirtd_in_prepare()` gave strace a path from outside libvirtd's mount namespace. So nothing matched, and its polling still raced. It now gives libvirtd's own path, and waits until strace reports the stop.

`loser_undefines_before_a_returned_domains_source_reports.py` read each host's definition while the source was rightly undefining its own. It now demands the second disk on the destination.

## A store whose lead moved in a burst of writes

`test_a_member_that_is_up_to_date_gets_a_burst_within_the_reserve` failed once in CI, whose output was lost. It passed 24 times of 24 on an idle disk, with and without busy cores.
Beside two writers that synced up to 650 MB at a time, it failed in 1 of 10 runs, and the store's lead moved in at least two more.

In that run the leader's supervisor found its syncs ten times as slow as another's, and handed the lead on, as it is meant to. etcd drops writes until the successor has the whole log, and the burst kept that one behind for 2 s.
Gangway's own client repeats such a write. The test used `etcdctl`, which does not, so the test was wrong. It now repeats a dropped write, and its bounds are unchanged.

A second race was found by timing the test. The supervisors look for the limit twice a second, and the burst began as little as 0.69 s after that was stored. They now log when the limit begins, and the test waits for that.

## An audit that could skip the guest's own check

`test_the_audit_finds_one_lost_write` failed once in CI: the lab found the lost write in the file, but the guest had not reported it.
The lab counted a guest's reports, then asked it to read everything back, and waited for two more. A report that came between the count and the question was one of the two, so neither had to follow the read.
The lab now counts after it has asked. That also closes a gap in every audit of a scripted guest's memory.

## A processor too fast for `qemu-img`

Two tests failed with "Unable to get accurate CPU usage" as they made an encrypted image. `qemu-img` times 32,768 rounds of its hash, and gives up if the kernel has counted no time for them.
With SHA-256 in hardware they can end within one tick: 1 of 40 tries failed so. The tests now ask for SHA-512, with which none of 40 did.

## Found by comparing times, and by repeating the short tests

One test waited in vain in CI, for [a member of the store that was sent copies](bugs/returned-member-is-sent-copies.md). In the runs that passed, the same defect only made it slower.
So we compared each test's time in two runs, and that found [huge pages that stayed split](bugs/huge-pages-stay-split-after-one-refusal.md).

The 1,120 C++ tests that take under a second were then run 15,816 times, four at once on two cores. One run failed: `SecondTryTest.AColleagueWhoTakesItOverLeavesTheCordonOfTheFirst`.
It writes guests straight into the store, in a cordoned rack, and its roll began before the coordinator's cache had them. It now waits for the cache, as do four other tests that add guests in that way.
That cause was found by reading its log: the failure did not recur in 60 runs of both its cases.
