# Did only the deleted feature's tests go?

## The problem

Deleting the restarts of domains removed about 10,000 lines of tests, and changed many more. A test of that feature may also have been the only test of something that stays.
And a fault test may not get easier. So a reviewer who wrote none of it read the changes to `tests/`, `lab/`, `.ci/` and the Makefile from `872b4a4a` to `6a2769b6`.
**The verdicts here are model-labelled.**

Every changed test, audit rule and excuse was read in full, and so was every deleted unit, integration and end-to-end test.
The deleted scripts of `tests/defects/` were judged by their descriptions. Ten of those that were not about restarts were also compared with their successors, line by line.

## What had been lost, and is back

Most losses had one cause: a test used a domain only as its example, and the code that it tested serves emulated guests too.

| what no test showed any more | now in |
|---|---|
| A host is not forgotten while its guests may run, or wait for a restart | `recovery_test.cc` |
| `vm reboot` does not count for the guest's next loss | `missing_answers_test.cc` |
| A lost guest is not listed as running while the store is disputed | `accepted_store_test.cc` |
| Any name of a domain gives a plain one | `unit/ledger/domains_test.cc` |
| libvirt's hook is put back; `gangwayd leave` | `test_domain_move_files.py` |
| A domain that is restored paused is listed | `test_domain_arrivals.py` |
| A drain ends although each handover is undone. Only unit tests had replaced its script | `test_domain_arrivals.py` |
| A forged definition in the store is refused outside a move. The way to it is now `vm settle` | `test_hostile_offers.py` |
| Five open scripts and one expected failure named no promise, so the checker could call I2 kept | `checker/test_known.py` |

The promise list had not withdrawn the part of C8 that reboots a domain. It now has, and it says that rule 27 lets a finished drain's inactive domains change, which E11 does not. It withdraws nothing that still holds.

## One easier test hid a bug

The open script for [a member of the store that catches up](bugs/store-catches-up-past-the-cap.md) missed 400 moves. Its successor missed 1,600.
That sounds harder, but etcd then sends a snapshot, which [took 40% of the reserve](lowest-cap.md), where 400 moves took 86%.
With 400 put back, the first run took 105%, on a very busy machine. That case is open again.

## What changed with good reason

| change | why it stands |
|---|---|
| Caps of 2, 4 and 9 Mbps became 3, 7 and the lowest accepted | Gangway refuses the old ones. Each test still runs at the lowest |
| Two caps of 20 Mbps became 80 | Likewise refused. The test of the cap subtracts the room for catching up. Whether it would still catch its first bug was not tried |
| Twelve scripts have the marker `slow` | CI skipped them before too. One new test has it: moves of over 20 s, which `backports` runs |
| The year of maintenance lets a restore pass a paused drain's cap | The documents of `872b4a4a` already said so. The checker was wrong |
| Tests hold a commit up by killing a daemon, and not the mirror | A domain's commit waits for no mirror |
| A domain that may have run stays paused after Finish | It cannot be told from one that was suspended. One that has not run must still be resumed |
| The simulator lets a list lack the domains of a host that it warns of, and a returned domain miss its autostart | The first is promise K5. The second would be a boot from a copy, which it now forbids |
| The test of a host that does not know a question is gone | No release that can join lacks it |

## What the tests now excuse

- **The simulator checks little of a domain that others migrated on before the commit, if its new host may be confirmed off too.** Such a domain can run twice, as an open script shows.
- **An edit at the destination before the commit may be lost** if that host loses power and is confirmed off. The simulator had excused every later edit of such a domain too.
  It now excuses only that one, and 1,000 seeds pass. It changes no autostart in that time; an open script shows why.
- **Nothing puts libvirt's hook back at boot.** If it is removed while the source's daemon is down in a move, and that host reboots, autostart can start a second copy.
  The deleted tests of the guard's spare hook had covered that too. This was found by reading, and has no test.

## From 0bbfe1d1 to 8b6f1c37

This review was by reading alone. No test was deleted, and no seed was changed.

| change | as strict as before? |
|---|---|
| `host_stalls_its_own_racks_drain` waits for the drain's end, where it allowed 35 s | **No.** It now demands the status 0, but a hoarder that delays the drain by 100 s passes. The cause of its one failure is not proven |
| About a dozen scripts wait 120 s for their verdict, where they waited 5 to 30 s | **No.** They still catch what never happens. But a domain that stays paused for 100 s passes, and so does a cure by the inventory's reading of each minute |
| The drain with a hung mirror is timed from the source's end of the move | Nearly. Its clock starts a little later, and the limit of 135 s is still well below the defect's 180. It was reverted |
| A fault at a share or a time holds one move before its commit | The assertions are the same. If no other move is open, the fault now strikes after a handover |
| Three scripts kill the source at `stopping`, and one holds its destination with a relay | Yes. The three also assert the notes or the file that their defects need |
| A dry run joins a drain at 2 Mbps, not 8. A prune has smaller hosts. A late write's set-up is repeated | Yes. Each only makes the set-up certain |
| Held moves have a `failure_timeout` of 60 s. Two tests of silent racks set 10 s | Yes. No assertion changes |
| A handover's age must not make the check `SKIPPED` | Yes. That is the defect's only sign |
| Crashes in a definition's move come at Confirm | Yes. The refused start is checked by a new test, though libvirt's job now refuses it, and not the hook |
| The year's model and a refusal's text let a domain take a rack's only host | They follow a documented change. Emulated guests are checked as before |
| Rule 38 allows a boot by autostart | It excuses only that, after a loss of power on that host. Three cases test the bounds |
| Added waits and holds in the tests of Nova, lost domains and separate machines; the upgrade; planted bugs | Yes |
| The package's check follows its guide | Stricter in most. Its own call of `systemd-analyze verify` is gone |
| `make test` leaves out `slow` and `known_issue` | They have targets of their own |

No new test of CI was found to depend on the machine's speed.

In the code, one rare wrong answer was found. A count of resends judges by the hosts that are uncordoned at the drain's end.
So it can be called exact though it is short: if a rack's only uncordoned host lost power, the source restarted too, and a neighbour was then uncordoned.
No new test runs real daemons in such a rack.

## From 8e736679 to f9745a79

This review was by reading alone. No seed was changed. Files that only gained tests are left out.

| change | as strict as before? | was the old check wrong? |
|---|---|---|
| Two scripts of `after_move` restart a libvirtd 9.0 that has crashed | **No.** After that crash they demanded the hook without libvirtd. They now fail if a newer one crashes, which is stricter | No: the daemon changed. It breaks no promise, since H7 names no time. But no test forces the case of a hook that waits for libvirtd |
| `finished_drains_inactive_domains_change` reads `left_inactive` | **No.** It now demands the change of `inactive_domains` that it had forbidden | By the words of E11 it was right. The promise list exempts that field, and a list that never changes now exists |
| `StagingWithLittleRoom.*` became four tests of `Staging` | Stricter: no page may cross twice. No test repeats a round at the limit of the *disk* any more, or counts a staging's resends without its source | Yes. Two demanded that pages cross twice |
| `Index.ForgetsOnly…` is gone | Its code is gone too | |
| `replica_enters_a_rack_after_its_cordon` is slow, and no longer open | Yes. `ACordonWithdrawsTheOrder…` has the case for CI | |
| `test_a_maintenance_window` has full destinations | Stricter: it allows no redirect | It was too lax |
| `test_what_only_the_open_files_show…` spoils the base in its hook | Yes, with the same assertions | Its case no longer reached the move |
| `test_a_stranded_domain…` and `advised_definition_loses_its_autostart` use `--accept-state` | The first is stricter, and the second the same | Yes. A definition passed for evidence of a TPM's state |
| `test_libvirt_faults` lists the hosts of the boots | Yes. A second boot must be on the host that lost power. The domain may then move on | It judged the last host, not that of the boot |
| `test_qemu`, `test_roll`, `test_nova`, `RollTest`, `deletion_reaches_no_host`, `hung_source_libvirtd…`, `control_host_in_a_rack…`, the small Neutron | Stricter. `test_nova` counts Nova's repair as part of the outage, so a slow repair would excuse a stall | They were too lax |
| `check_of_the_hook…` holds libvirtd with strace; `CopyComparisonTest` shares its steps | Yes | The first had a race in its set-up |
| Control hosts stand `outside` in `StoreQuorumTest`, `replaced_control_host_hides…` and the package's check | Yes. An unknown rack now counts as any, so the old names would give refusals for another reason | Not at the time |
| The audit excuses a guest only for a lasting fault of a host that it may need | Stricter | Yes. One dead daemon excused every guest |
| The checker: a pause's slack, F8, E9, the lowest cap of a control host's rack | Stricter or the same. E9 takes hosts as well as racks | Too lax, or blind to `vm move` and returns |
| The checker: E4 expects 3 if a domain is down or a definition stayed | Yes. It still demands one status, the manual's | Yes |
| The checker excuses the QEMU that awaits a `virsh migrate` whose source lost power | A new excuse, and a narrow one. Four near misses are tested | Yes. That process is libvirt's own |
| The checker: A8 counts faults from a staging's start; F12 spares a client that it killed; stagings have their own rules | The same for every older record. A fault in a staging excuses all of its drain's resends, unless M5 applies | It had no such records |
| The year: a host that is off is safe only with `--stays-off` | Yes. It checks both answers | Yes, by the manual |
| The year: saved definitions and stalls have their own bounds | Looser for definitions, which may grow by one for each moved domain | Yes. They are kept until they are pruned |
| `check-layers` lets `whereabouts.cc` read the cached inventory | One more exception, of the same kind as the others | |

Four earlier changes, since `67402373`, had no review:

| change | as strict as before? | was the old check wrong? |
|---|---|---|
| `settled_domain_gets_an_old_tpm` demands two more refusals | Stricter | Yes. It demanded success with a blank TPM |
| `kill_libvirtd_in_prepare()` stops libvirtd with strace | Yes. It asserts the same moment | Its set-up was a race |
| `nova_test.cc` uncordons before it expects a drain to be forgotten, and waits for its cache. An expected failure became a test of traits | Yes. The rest only adds | Yes. A drain is now kept for as long as its cordon |
| `cordons_test.cc` models reboots | Stricter. Its two earlier starting states stay, and a third has one roll alone | It lacked that case |
