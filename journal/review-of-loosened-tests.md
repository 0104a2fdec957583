# Which tests and promises are still weaker than they were?

An independent review read each change of a test, the lab or the manual in `8446fa29..e724311c`. It also compared today's tests with what earlier reviews had found weaker,
and read the ranges before 0.2.0 that none had covered. It ran nothing. **The verdicts here are model-labelled.**

## Weaker since 8446fa29

| what | how | what would restore it |
|---|---|---|
| Promise 5 | A staged page that was erased for room, or for another guest's isolation, may cross again with no failure | `StagingWithLittleRoom` expects `NO_DISK` and no resend. A neighbour's outdated page outlasts a withdrawal |
| `GANGWAY_HOST` | It no longer promises where the guest is now | The old words, and a late hook after a `virsh migrate` that must name the guest's host |
| `test_a_hostile_host_cannot_exhaust_a_daemons_memory` | More calls wait at once, but a connection that blocks for 0.5 s sends no more. Nothing demands the old volume | All 30 connections send at once. Each sends its 40 calls, or the daemon closes it |
| `RecoveryTest.OnceAHostWasOut…` | Its rule is stricter, but no host reboots, and any rack may be named | A case with a reboot, and exactly `r2` |
| `Servers.OnItsOwnHostKeepADomainThere` | Another server is given only by its address | A case with a name |

The other changes are as strict or stricter. The test of slow storage now gives the daemon's loop a high priority, for an abort that never recurred. In return it asserts that no slow call is made on that loop.

## Weaker from before

| test | how | what would restore it |
|---|---|---|
| `test_a_drain_outlasts_nova_compute_and_an_evacuation` | Its first drain may give up. Its instance is paused for Nova's migration | Status 0 of the first drain. A running instance where QEMU is newer than 7.2 |
| `abort_without_a_daemon()`, `kill_source_in_the_pause()` | The move is a default one again, but the kill still comes before the state is saved | A kill after it too. The guest must run once the daemon is back |
| `destroy_in_its_move()` | It excuses a crash of any libvirtd. The fault matrix excuses only 9.0 | Assert that version |
| `test_a_maintenance_window` | It takes any redirect | Four commits alone, or a sign of a slow host for each redirect |
| `test_a_domain_that_has_run_elsewhere_never_returns…` | The report says which status to expect | Restore the power after the drain's end, and demand 3 |
| `roll_test.cc` | It repeats a request after a 503 | No repeat where no fault was made |
| An idle host's CPU | Only the campaigns bound it | `share < 0.005` in CI |
| Refusals by a started QEMU | Their script was deleted | An open script that compares the dry run with the drain |
| `control_host_in_a_rack_passes_the_cap.py` | Nobody has seen it catch its bug at 80 Mbps | A planted bug |
| The checker's drains of a control host's rack | Their cap is 10 Gbps, which cannot bind | The lowest cap that is accepted |
| `hung_source_libvirtd_cuts_the_guest_off_its_disks.py` | Its trigger is a guard that it tests. Without that guard it still fails, but as not set up | Report a missing mount as the defect |

## Restored

- `host_tests_a_guessed_page.py` passed on any empty answer. It now needs a whole list that shows another guest. `docs/security.md` says again that Gangway acts on no list.
- `test_known_seeds.py` had lost three seeds, whose two nearest scripts CI does not run. All five must pass now.
- `test_domain_settling.py` is stricter than in 0.2.0: each case is fenced, and none is expected to fail. The test itself now names the last file.
- The rebooted winner's autostart, `vm settle --on` after a new store, the returned domain's autostart, and an award's outcome in the simulator are asserted again.
- So are `SKIPPED`, the definition's label, `vm list` and the small blocks. The waits of 5 to 35 s are back.
- The audit excuses a held-back batch only in a rack that the report doubts, and allows an outline only for a page with a staged version.

"Not `SKIPPED`" is the only sign of a wrong age of a handover, so that test is as strict. The PID namespace changed no assertion.

After this review the flood was changed to 30 connections at once, each with all 40 calls, and `GANGWAY_HOST` got its old wording and an open script. Neither has had a second review.

## Changed since, and not yet reviewed

| test | now |
|---|---|
| `abort_without_a_daemon()` | `test_a_saved_copy_runs_on…` kills after the state is saved. The same QEMU must run once the daemon is back, also beside a namesake |
| `destroy_in_its_move()` | It excuses only libvirt 9.0 |
| `test_a_maintenance_window` | Four commits alone. Its guests fill their destinations, so none can be redirected. A sign of a slow host would not do: a move may also leave a host for its measured speed, which no report shows |
| `test_a_domain_that_has_run_elsewhere_never_returns…` | Status 3, with both domains down. Neither has autostart, so there was no race. If the power returns only after the drain, that gives up after two minutes, which is another case |
| `roll_test.cc` | No repeat. It passed three times of three on busy cores. Why the watch once lagged is still unknown |
| Refusals by a started QEMU | `dry_run_misses_a_refusal_by_qemu.py`, which is open |
| `control_host_in_a_rack_passes_the_cap.py` | With `planted/leave-a-control-host-uncharged.patch` it saw the export (1.39 times the cap), but **not the uncharged calls** (0.89 to 0.91). So it now also sends 8 Mbps of requests: 1.06 with that bug, and 0.90 without. In three overloaded runs the export did not cross the uplink at all, probably since the coordinator had changed |
| The checker's drains of a control host's rack | The lowest cap that is accepted, and a tenth. Those racks have no guests, so it still does not bind |
| `hung_source_libvirtd…` | A handover without the mount is the defect. That change has not been run |
| The lab's audit | A lasting fault excuses only a guest of its own host, or one that is moving or has no process. One control host's excuses none |
| The checker's pauses | 0.25 s of slack in `verdicts/`, for 1 s |

**An idle host's CPU is still bounded only in the campaigns.** On busy cores it was 0.46% over 65 s, but 0.55% in the first 15 s, which are all that CI measures. The limit is 0.5%.
These excuses stay too: the 5 s for a pause in `check`, which CI runs; a drain's extra minute to give up; a drain that the lab gave up; and ThreadSanitizer's for `prepare_root`.
