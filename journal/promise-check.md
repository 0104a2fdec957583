# The check of the 96 promises

An independent checker, who had not written the code, held records of the programs of commit `3253054` against [the list](../tests/checker/PROMISE-LIST.md).
Every node was its own process, at loads of 10 to 110 on 32 cores. [The checker's README](../tests/checker/README.md) says how to repeat it, and what each verdict means.

## What was run

- Emulated guests: `hosts`, `control`, `disks` and `requests` with seed 3341, and ten of their rounds as `mixed` 3301.
- Domains: `domains` 3311, and `aimed-domains` 3341 and 3342. In the first of those two, `virsh` refused two of the aimed migrations, so those rounds were mended.
- Campaigns of `check`: `small` and `commits` 3321; `starts`, `unread` and `writers` 3341. None objected.
- Runs 3301, 3311 and 3321 used the recorders as they were before this check. The others had the lab's new witness for domains. By hand, one domain's export matched that hash; no campaign happened to export a domain.

In all: 63717 requests, 108 drains, 266 faults, 711 commits. `domains` 3341 ended later, and is in none of these counts: 7426 requests, 21 drains, 47 faults, and no objection.
A whole check is about 50 minutes of one lab on a busy machine.

## What the records showed

| round | what happened | promises |
|---|---|---|
| `drain_with_power_loss` | **New:** a domain that had just been started was not restarted ([the bug](bugs/relabelled-domain-is-not-restarted.md)). The rule files it under H1 and H2; the promises that it breaks are C4 and H4 | C4, H4 |
| `migrate_in_a_cut_off_rack` | A domain was booted a second time, and both copies ran on | A5, H4, H1, H3, B4 |
| `prune_while_a_host_is_off`, and once by chance | A prune dropped the image of a guest whose host had just lost power, so it was rebooted | B4 |
| `plug_a_disk_between_moves` | A suspended domain was shut off after its second drain | H1, H2 |
| `start_behind_a_silent_daemon` | A host that ran a domain was called safe, with status 0 | E1, E4, H6 |
| `late_request` | An uncordon that had been given up undid a drain's cordon, and a guest was created there. The rule files it under F1, F7 and E3; it breaks F3 too | E3, F1, F7 |
| `label_after_a_migration` | `vm label` succeeded, and labelled nothing | H8 |
| `migrate_and_lose_power` | A domain that `virsh` had just migrated stayed shut off | H1, H2 |
| `every_replica_lost` | The last event of a failed guest says "restored" | C6, C7 |
| `slow_drain_and_power_loss` | Guests were down for over 100 s under a drain's low cap | C4, C9 |

All but the first were known. No record showed a wrong byte, a changed outcome or a passed cap; scripts show the first and the last of these.

## Verdicts

18 were broken in these records, and 29 held. 7 were not exercised.
**The 42 that say `broken (script)` rest on a script of `tests/defects`, which this check did not run.** Its promises were assigned by its cause and its name.

| | verdict | evidence |
|---|---|---|
| A1 | broken (script) | open: `memory/exchanged_dimm_arrives_as_zeros` and 3 more; in these records held |
| A2 | broken (script) | open: `arrival/aborted_destination_writes_to_the_live_disk` and 4 more; in these records held |
| A3 | held | 335 commits, 316 aborts |
| A4 | broken (script) | open: `down/blackout_leaves_a_drain_that_cannot_end` and 4 more; in these records held |
| A5 | broken | in aimed-domains-3342; open: `arrival/paused_copy_can_be_resumed` and 9 more |
| A6 | broken (script) | open: `arrival/domain_lost_before_the_commit_is_not_rebooted` and 10 more; in these records held |
| A7 | broken (script) | open: `vault/late_commit_names_an_empty_disk` and 1 more; in these records held |
| A8 | broken (script) | open: `resends/abort_drops_replies_after_3_seconds` and 4 more; in these records held |
| A9 | broken (script) | open: `resends/abort_drops_replies_after_3_seconds` and 3 more; in these records held |
| A10 | broken (script) | open: `cap/control_host_in_a_rack_passes_the_cap` and 5 more; in these records held |
| A11 | held | 139 campaign-throttles; not the order of the remedies |
| A12 | held | 276 campaign-commits, 89 campaign-faults |
| A13 | not exercised | no rule |
| B1 | broken | in aimed-domains-3341, aimed-domains-3342, disks-3341, domains-3311, hosts-3341, requests-3341; open: `doubled/broken_power_probe_doubles_a_guest` and 5 more |
| B2 | broken (script) | open: `store/old_files_vote_within_one_boot` and 1 more; in these records held |
| B3 | broken (script) | open: `answers/label_acknowledged_but_not_applied` and 2 more; in these records held |
| B4 | broken | in aimed-domains-3342, hosts-3341, requests-3341; open: `arrival/aborted_destination_writes_to_the_live_disk` and 28 more |
| B5 | broken (script) | open: `stalls/aborted_moves_spin_until_the_drain_gives_up` and 4 more; in these records held |
| C1 | held | 14 partition, 233 restarts |
| C2 | broken (script) | open: `paused/stopped_daemon_freezes_a_throttled_domain` and 1 more; in these records held |
| C3 | broken (script) | open: `answers/pause_alert_ignores_the_groups_limit` and 3 more; in these records held |
| C4 | broken | in hosts-3341, mixed-3301; open: `down/confirm_off_is_forgotten` and 10 more |
| C5 | held | 158 restores |
| C6 | broken | in disks-3341; open: `down/events_say_restored_of_a_failed_guest` and 2 more |
| C7 | broken | in disks-3341; open: `down/events_say_restored_of_a_failed_guest` |
| C8 | broken (script) | open: `arrival/domain_lost_before_the_commit_is_not_rebooted` and 1 more; in these records held |
| C9 | broken | in hosts-3341, mixed-3301 |
| C10 | broken (script) | open: `memory/harmless_write_is_a_broken_promise_for_ever`; in these records not exercised |
| C11 | broken (script) | open: `memory/swapped_pages_arrive_as_zeros`; in these records held |
| D1 | broken (script) | open: `vault/late_commit_names_an_empty_disk`; in these records held |
| D2 | held | 124 export |
| D3 | broken (script) | open: `deleting/other_control_hosts_settings_delete_replicas` and 3 more; in these records held |
| D4 | broken (script) | open: `deleting/clock_jump_prunes_new_images`; in these records held |
| D5 | held | 3 campaign-domains; not the space |
| D6 | held | 799 safe |
| E1 | broken | in aimed-domains-3341, aimed-domains-3342; open: `safe/joined_drain_loses_its_cordon` and 4 more |
| E2 | broken (script) | open: `safe/five_members_cut_to_three_are_still_five` and 2 more; in these records held |
| E3 | broken | in requests-3341; open: `down/restart_goes_to_a_cordoned_host` and 2 more |
| E4 | broken | in aimed-domains-3341, aimed-domains-3342; open: `safe/clock_set_back_shows_another_drain_as_safe` and 4 more |
| E5 | broken (script) | open: `down/blackout_leaves_a_drain_that_cannot_end` and 1 more; in these records held |
| E6 | held | 276 campaign-commits |
| E7 | held | 53 steer |
| E8 | held | 2 steered |
| E9 | broken (script) | open: `answers/repeated_drain_drops_its_cap_and_verify_full`; in these records held |
| E10 | broken (script) | open: `answers/deadline_names_a_cap_that_cannot_meet_it` and 2 more; in these records held |
| E11 | broken (script) | open: `arrival/long_pause_is_reported_as_short` and 1 more; in these records held |
| E12 | broken (script) | open: `answers/group_rule_set_in_a_drain_is_ignored`; in these records held |
| E13 | held | 3409 status; only the memory |
| E14 | not exercised | no rule |
| E15 | broken (script) | open: `vault/one_hung_disk_stops_the_drain`; in these records held |
| E16 | held | 276 campaign-commits |
| F1 | broken | in requests-3341; open: `safe/double_slash_gives_a_stale_safe` and 1 more |
| F2 | broken (script) | open: `down/guest_of_a_dead_host_is_listed_as_running` and 1 more; in these records held |
| F3 | broken (script) | open: `answers/repeated_reboot_reports_failure` and 1 more; in these records held |
| F4 | broken (script) | open: `answers/vm_create_accepts_a_host_that_is_off`; in these records held |
| F5 | held | 229 delete; not of domains |
| F6 | held | 5036 group |
| F7 | broken | in requests-3341 |
| F8 | held | 1688 events |
| F9 | held | 558 refused; not every field |
| F10 | held | 5070 ready, 8 no-majority |
| F11 | broken (script) | open: `safe/no_majority_but_no_alert`; in these records held |
| F12 | broken (script) | open: `answers/idle_store_connections_keep_their_memory` and 5 more; in these records held |
| G1 | broken (script) | open: `safe/member_with_a_new_address_blocks_the_store` and 7 more; in these records held |
| G2 | broken (script) | open: `store/restored_snapshot_is_erased`; in these records not exercised |
| G3 | held | 8 no-majority |
| G4 | broken (script) | open: `doubled/one_flipped_bit_in_the_store_doubles_a_guest` and 3 more; in these records not exercised |
| G5 | not exercised | no rule |
| H1 | broken | in aimed-domains-3342, domains-3311; open: `down/domain_restored_paused_is_never_taken_up` and 1 more |
| H2 | broken | in aimed-domains-3342, domains-3311; open: `meanwhile/abort_resumes_suspended_domain` and 1 more |
| H3 | broken | in aimed-domains-3342; open: `arrival/definition_refused_after_handover_is_lost` and 13 more |
| H4 | broken | in aimed-domains-3342; open: `boot/accepted_backup_keeps_an_old_definition` and 17 more |
| H5 | broken (script) | open: `arrival/next_boot_is_not_checked` and 6 more; in these records not exercised |
| H6 | broken | in aimed-domains-3341, aimed-domains-3342; open: `safe/safe_although_a_domain_runs_there` and 3 more |
| H7 | not exercised | no rule |
| H8 | broken | in aimed-domains-3342; open: `answers/label_acknowledged_but_not_applied` |
| H9 | broken (script) | open: `answers/doctor_and_dry_run_miss_refusals`; in these records not exercised |
| H10 | broken (script) | open: `paused/stopped_daemon_freezes_a_throttled_domain` and 1 more; in these records held |
| I1 | not exercised | no rule |
| I2 | broken (script) | open: `hostile/a_host_labels_itself_into_an_isolated_tenant` and 16 more; in these records not exercised |
| I3 | broken (script) | open: `disks/qcow2_header_opens_a_file_of_the_destination` and 4 more; in these records not exercised |
| I4 | not exercised | no rule |
| I5 | not exercised | no rule |
| I6 | broken (script) | open: `paused/one_qemu_keeps_its_daemon_from_starting`; in these records not exercised |
| J1 | held | 335 commits; only by A1 |
| J2 | held | 335 commits |
| J3 | held | 276 campaign-commits |
| J4 | held | 65 campaign-cancelled-pauses |
| J5 | broken (script) | open: `paused/throttle_stays_while_nothing_is_sent`; in these records held |
| J6 | held | 18 campaign-off-rack |
| J7 | held | 40 campaign-failed-starts |
| J8 | held | 1 campaign-undone |
| J9 | held | 3 campaign-slow-disks |
| J10 | broken (script) | open: `answers/clock_ahead_skips_the_source_check`; in these records held |
| J11 | held | 276 campaign-commits |
| J12 | held | 276 campaign-commits |

## The second check, of commit `67f69a1`

Another independent checker ran `tests/checker/promises run 5107 --jobs 3` on the fixed source. It took 15 minutes, and all ten runs ended.
In all: 40449 requests, 95 drains, 213 faults, 645 commits. No record showed a wrong byte, a doubled guest, a changed outcome, a false "safe" or a passed cap.
The rules still object to every lie that applies to `hosts` and `domains`.

| round | what happened | promises |
|---|---|---|
| `create_on_a_dead_host` | **New, from a fix:** `vm create` refuses a host that is off, where the list says that the guest starts on another ([the bug](bugs/vm-create-accepts-a-host-that-is-off.md)) | F4, B1 |
| `migrate_and_lose_power` | Still: a domain that `virsh` had just migrated stayed shut off, since its new host had not yet seen it ([the bug](bugs/domain-is-forgotten-before-its-new-host-has-seen-it.md)) | H1, H2, B1 |
| `slow_drain_and_power_loss` | Still: nine guests were down for about 110 s under a running drain's low cap ([the bug](bugs/running-drains-cap-keeps-lost-guests-down.md)). The rule files it under C9 too, which describes just that | C4, C9 |
| `hung_destination` | **The rule was wrong.** A drain gave up on one guest while one disk hung. Of the other three hosts, one was cordoned throughout, and two ran guests from which it must be kept apart | A4, E15 |

That rule now excuses only a guest that had no other host. It objects to the same record again if the group's rule or the cordon is taken out of it.
The other eight findings of the first check did not show again. C9 also says that a paused drain's cap limits restores. That was given up on purpose, and this run did not pause there.

With the mended rule, and with the scripts that were open at that commit or were written for this check:

| verdict | count | promises |
|---|---|---|
| broken | 6 | B1 C4 C9 F4 H1 H2 |
| broken (script) | 8 | A5 A10 B4 E11 H3 H4 H5 I2 |
| not exercised | 13 | A13 C10 E14 G2 G4 G5 H7 H9 I1 I3 I4 I5 I6 |
| held | 69 | A1 A2 A3 A4 A6 A7 A8 A9 A11 A12 B2 B3 B5 C1 C2 C3 C5 C6 C7 C8 C11 D1 D2 D3 D4 D5 D6 E1 E2 E3 E4 E5 E6 E7 E8 E9 E10 E12 E13 E15 E16 F1 F2 F3 F5 F6 F7 F8 F9 F10 F11 F12 G1 G3 H6 H8 H10 J1 J2 J3 J4 J5 J6 J7 J8 J9 J10 J11 J12 |

## The third check, of commit `a78ffbf`

A third independent checker ran `tests/checker/promises run 6203 --jobs 3`, at loads of up to 120. It took 16 minutes, and all ten runs ended.
It then added three runs, for the promises that had no rule and for five known issues: `intruders` (seeds 6204 and 6205, each with a part of its rounds), `sites` and `known-domains` (6204).
In all: 66213 requests, 128 drains, 280 faults, 954 commits. Two first drafts of `intruders` ended early on mistakes of their own, and are not counted.
The new rules object to every lie that was written for them.

| round | what happened | promises |
|---|---|---|
| `doctor_and_trials` | **New:** the command hung when the coordinator lost power ([the bug](bugs/command-waits-for-a-coordinator-that-has-lost-power.md)) | F12 |
| `doctor_and_trials` | **New:** an event said that a domain which no longer existed was kept ([the bug](bugs/transient-domain-is-said-to-be-kept.md)) | F8, B1 |
| `create_on_a_dead_host` | Known: `vm create` refused a host that was off | F4, B1 |
| `suspend_in_the_pause` | Known: `virsh suspend` succeeded, and the domain ran on | H1, H2 |
| `replace_a_disk_in_the_pause` | Known: the guest got the file that had replaced its disk | B4 |
| `edit_behind_a_dead_daemon` | Known: a domain was booted elsewhere without the disk that it had just been given, and its own host kept the newer definition | H3, B4, B1 |
| `resume_the_held_copy` | Known: a domain ran twice for 3.7 s | A5, H4, B1 |
| `remove_the_guard` | Known: a domain ran twice, and both copies ran on | A5, H4, H1, H3, B4, B1 |
| `restart_libvirt_in_a_move` | **The rule was wrong.** A domain had a second, stopped definition. Its owner's `virsh migrate --undefinesource` had left it, because libvirtd was killed in that command | H3, B4 |
| `revoke_and_rotate` | **The round was wrong.** It revoked the control hosts' old certificates before they had loaded the new ones, so for under a second `gangway` rightly refused them all | F3 |

That rule now excuses only such a definition, and only while Gangway has not moved the domain from or to that host. That round now waits for the daemons.
The excuse of rule 11 is narrower: the host that lost power must be the one that the event blames, and must have lost it before the event.

| verdict | count | promises |
|---|---|---|
| broken | 10 | A5 B1 B4 F4 F8 F12 H1 H2 H3 H4 |
| broken (script) | 5 | A10 C4 E11 H5 I2 |
| not exercised | 1 | A13, which needs 10 TB |
| held | 80 | all others, F3 among them |

Twelve promises were exercised for the first time, some only in part:

- **E14:** the most in any second was 0.20 cores under `--cpu 0.25`. The default's average was not measured.
- **G5:** the coordinator was replaced after 12.0 s. A slow leader of etcd was seen to have handed over after 3.2 s, where about 2 s are promised. The rule allows 3 s more, for the load.
- **G2, G4, I3, I4:** no store of another cluster, no unreadable record but a guest's, no XML that libvirt itself would refuse, and no search for keys.

No round has a hostile host (I2), a control host in a rack, a full rack under a thin cap (A10), or a probe that is wrong for one host. Only scripts show those.

`hosts` and the three new runs were repeated in full at `84f793f`, with seed 6206: 25244 requests, 44 drains, 95 faults, 361 commits.
The two new bugs, the refusal by `vm create` and the resumed copy no longer showed, and `intruders` and `sites` had no objection. The other four known issues above showed again.
So did `slow_drain_and_power_loss` (C4, C9), which seed 6203 had missed: guests were down for about 100 s under a running drain's low cap.

## The reviews' own scripts, after the fixes

All 167 scripts that need no whole machines were run once at 5f7d5ad, as the reviews wrote them. 158 no longer showed their defect.

| script | result |
|---|---|
| `control_host_in_a_rack_passes_the_cap`, `store_stall_passes_the_cap_in_a_full_rack`, `thin_cap_is_passed_in_a_full_rack` | show: known issues |
| `idle_leader_lets_calls_pass_the_cap` | is among the 158, but nothing has fixed it, so it stays a known issue |
| `intact_copy_is_destroyed_for_one_that_never_ran` | showed, because of a later fix. It passes since 7e7dc4f |
| `restart_elsewhere_loses_nvram_and_tpm` | could not set its case up. It passes since the lab was mended |
| `domain_waits_for_a_host_without_libvirt` | shows. It demands a restart elsewhere on a host's own word, which is now refused, and was replaced |
| `repair_undoes_qemus_writes_and_hangs_a_channel` | cannot set its case up, since that domain is now refused. It was replaced |
| `shutdown_after_undone_handover_deletes_definition`, `stopped_daemon_freezes_a_throttled_domain` | cannot set their cases up, since the order of the arrival and the throttle have changed. They were replaced |

## The fourth check, of commit `0294bef`

A fourth independent checker ran `tests/checker/promises run 7309 --jobs 3`, at loads of up to 260 on 32 cores. **It is not complete.** After 40 minutes, the campaigns `starts`, `commits` and `unread`
had not begun, and `domains` was stopped after six of its eight rounds. The other nine runs ended, `writers` early.
In all: 70641 requests, 101 drains, 206 faults, 698 commits. No record showed a wrong byte, a doubled guest, a changed outcome, a false "safe" or a passed cap.

| round | what happened | promises |
|---|---|---|
| `drain_with_power_loss` | **New:** a domain that `virsh` had just migrated stayed shut off, and left the list ([the bug](bugs/aborted-move-hides-a-later-migration.md)) | H1, H2, B1 |
| `drain_with_dead_daemons` | **New:** libvirt kept an empty QEMU after a broken `virsh migrate`, to which the rules object. In the next round it kept its domain from being restarted ([the bug](bugs/abandoned-incoming-copy-keeps-a-domain-down.md)). It was destroyed by hand after five minutes, so no rule saw that | B4, H3, H1, B1; in truth C4, H4 |
| `suspend_in_the_pause` | Known: `virsh suspend` succeeded, and the domain ran on | H1, H2 |
| `hung_destination` | **The rule was wrong.** No host was listed with an image while both its holders' disks hung. It was listed again 2 s after they thawed | D4 |
| `uncordon_and_drain_again` | No fault was struck, but at a load of 250 a host was silent for 2 s, and its rack dropped it. 102 pages lacked their bases | A8 |
| `writers` | At that load, heavy writers' pauses were cancelled again and again for their limit of 400 ms. The drain had moved a guest 100 s before the checker's 400 s were up | rule 10: A4, A6, B5, C4, F2, G1 |
| `storm_of_hosts` | A daemon got a SIGTERM, which no round sends, and stopped cleanly. Nothing restarted it until the last round, so four rounds never saw all hosts live | F12, B1, A4, A6, B5 |

The last three are put down to the machine. Their rules are unchanged, and they were not repeated on a quiet one. The stop of `domains` also left a drain unfinished (A4).
The rule of D4 now excuses an image only if every holder's disk hung, and one of them is listed with it again. The excuse for what `virsh` leaves behind no longer covers a domain that was lost with that host's power.
The other four rounds of `known-domains`, `migrate_and_lose_power`, `create_on_a_dead_host` and `slow_drain_and_power_loss` no longer showed their defects.

| verdict | count | promises |
|---|---|---|
| broken, by a bug | 5 | B1 B4 H1 H2 H3 |
| broken, only in those last three cases or by that stop | 8 | A4 A6 A8 B5 C4 F2 F12 G1. C4 also has the two new scripts |
| broken (script) | 5 | A5 A9 A10 H4 I2 |
| not exercised | 5 | A13, and in these runs C8 D5 J8 J9 |
| held | 73 | all others |

## The fifth check, of commit `5631d4b1`

A fifth independent checker ran `tests/checker/promises run` with the seeds 8419 and 8421, at loads of up to 175 on 32 cores. Each took about 20 minutes, and all runs ended.
It added the run `operators`: commands that wait through failovers, deadlines, a rack with one host, no room, racks' own caps, freed space, the form of replies, and the web page in a browser.
That ran with both seeds (8419 still without the racks' caps), and seed 8420 repeated two rounds. New rules hold `running`, a report's totals and the events of cordons against every record, and narrow what a loss of power excuses for a domain.
In all: 142231 requests, 279 drains, 638 faults, 2164 commits. No record showed a wrong byte, a doubled guest, a changed outcome or a passed cap.

| round | what happened | promises |
|---|---|---|
| none: found by reading, and shown by a script | **New:** `gangway drain r01` exited with 0 for a rack with the store's majority, since it had joined a drain of that rack's hosts | E2, E4 |
| `empty_ids` | **New:** an empty id was taken for the latest drain, so `drains watch ""` exited with 0 for other places | E4, F9 |
| `deadlines` | **New:** a dry run met its deadline at a cap which the command, joining an open drain, did not get | E10 |
| `suspend_in_the_pause` | Known: `virsh suspend` succeeded, and the domain ran on | H1, H2 |
| `slow_drain_and_power_loss` | **The round was wrong.** Its cap has been refused since `03f3c0d2`, so it had no drain, and the fourth check's pass proved nothing. Mended, it passes. In four plays with seed 8420 guests were down for 2 to 12 s, and one, whose image had to cross under the cap, for 47 s | C4, C9 |
| `hung_destination` | **The rule was wrong.** Its excuse for a guest with no other host took a guest that had been deleted for one that was left | A4, E15 |
| `every_replica_lost` | **The rules were wrong.** The round had also zeroed both replicas of a guest that ran on, and `status` rightly went on reporting that | D4, A4, A6, B5 |

Both excuses have tests of their near misses. A round whose drain is refused as bad input now fails its run. The new rules object to every lie that was written for them; those of a dry run's status and of domains have none.

| verdict | count | promises |
|---|---|---|
| broken | 6 | E2 E4 E10 F9 H1 H2 |
| broken (script) | 11 | A2 A5 A6 A8 A9 A10 B4 C4 H3 H4 I2. Those scripts were not run; I2 has no round, and the others held in these records |
| not exercised | 1 | A13 |
| held | 78 | B1 A1 A3 A4 A7 A11 A12 B2 B3 B5 C1 C2 C3 C5 C6 C7 C8 C9 C10 C11 D1 D2 D3 D4 D5 D6 E1 E3 E5 E6 E7 E8 E9 E11 E12 E13 E14 E15 E16 F1 F2 F3 F4 F5 F6 F7 F8 F10 F11 F12 G1 G2 G3 G4 G5 H5 H6 H7 H8 H9 H10 I1 I3 I4 I5 I6 J1 J2 J3 J4 J5 J6 J7 J8 J9 J10 J11 J12 |

The tool also files the two new rounds under B1, because a fault of the round before was under 30 s old. Both show with no fault.

## The sixth check, of commit `d1dccb00`

A sixth independent checker made every record with seed 9601, at loads of up to 420 on 32 cores. It added the runs `fleets` (also with 9602 and 9604) and `outages` (also with 9602), and more storms of `hosts` (9603).
In all: 105212 requests, 195 drains, 467 faults, 1426 commits. No record showed a wrong byte, a doubled guest, a changed outcome, a false "safe" or a passed cap.

The checker itself had these gaps. The rules object to each lie that was written for them.

- **Domains kept no logs**, outside the campaigns and three rounds. So no rule saw their memory, their boots or their pauses. All have the lab's witness now, and in `fleets` they write to their disks and check them.
- **A host's power nearly always returned** before anything was demanded, so C4 and H4 could hardly fail. In the new rounds it stays off until its guests run elsewhere.
- **No drain of `hosts` or `control` lacked the store's majority for the 4 s** that the rule of G3 needs. `no_majority_in_a_drain` takes it away for 15 s.
- No rule compared a pause with its report, or read a refusal's reason. No lie had tried the rules of A7, B3, D4, E3, E4, E12, F5, F10, F11 or G3. Many other objections still have no lie.
- A script's list of promises was misread if it had commas, so promises that open scripts break were called held.
- Not mended: `uncordon_and_drain_again` no longer lifts its cordon, since an open drain refuses that.

| round | what happened | promises |
|---|---|---|
| `outages_in_drains`, `storm_of_hosts` and two more | **New:** a move whose source failed just after the pause was reported with no pause. In a script a guest stood still for 7.7 s, and `pauses_over_limit` was 0 | E11, B1 |
| `outages_in_drains`, `drain_with_everything` | **New:** a drain met a domain in the downtime of `virsh migrate`, and refused it as one that had arrived suspended. A script shows it with no fault | E6 |
| `suspend_in_the_pause` | Known: `virsh suspend` succeeded, and the domain ran on | H1, H2 |
| `drain_with_power_loss` | **The rule was wrong.** A host failed 0.4 s after a change. It kept its definition and said so, as documented. The domain was booted with that change | B4, H3 |
| `drain_with_dead_daemons` | **The new rule was wrong.** A domain that has just got another tenant is `found` for a moment | H1, F2 |

Both excuses have tests of their near misses. `fleets` 9603 was stopped after four rounds for lack of time, and was not judged. In it a broken `virsh migrate` left an empty QEMU, for which two drains waited a minute and ended as not safe.

| verdict | count | promises |
|---|---|---|
| broken | 5 | B1 E6 E11 H1 H2 |
| broken (script) | 18 | A2 A5 A8 A9 A10 B3 B4 B5 E1 E3 F1 G1 G2 H3 H4 H5 H9 I2. Those scripts were not run; I2 has no round, and the others held in these records |
| not exercised | 1 | A13 |
| held | 72 | A1 A3 A4 A6 A7 A11 A12 B2 C1 C2 C3 C4 C5 C6 C7 C8 C9 C10 C11 D1 D2 D3 D4 D5 D6 E2 E4 E5 E7 E8 E9 E10 E12 E13 E14 E15 E16 F2 F3 F4 F5 F6 F7 F8 F9 F10 F11 F12 G3 G4 G5 H6 H7 H8 H10 I1 I3 I4 I5 I6 J1 J2 J3 J4 J5 J6 J7 J8 J9 J10 J11 J12 |

"Held" speaks only of these records. The README's known issues also break C4 (a pull backup) and E10 (the dry run), but their scripts do not name those promises.

## The seventh check, of commit `c4ede9e8`

A seventh independent checker ran `tests/checker/promises run 10711 --jobs 3`, at loads of up to 265 on 32 cores. It took 41 minutes. It added the runs `upsets` and `upset-domains` (seeds 10712 to 10714):
SIGTERM, one process of a control host alone, connections that are reset, links that lose packets or only the large ones, and cuts within a pause.
In all: 115521 requests, 195 drains, 514 faults, 1460 commits. No record showed a wrong byte, a doubled guest, a changed outcome, a false "safe" or a passed cap.

**Other work filled the machine's disk for a few minutes.** That spoiled `requests`, which was made again, and the last rounds of `control`, `disks` and `upset-domains`.
Those three rounds were played again with seed 10713, and had no objection. The accident also showed both new bugs. Scripts then showed each without it.

| round | what happened | promises |
|---|---|---|
| `bad_links`, as the disk filled | **New:** a destination's libvirt could not save the definition of a domain that had arrived, and forgot that it ran. Gangway defined it again as shut off, and committed. Its QEMU ran on, out of anybody's control. In a script, `virsh start` then ran it twice | H1, H3, F2, A5 |
| the same | **New:** a domain that an error of its disk had paused was moved, and was then listed as suspended by its user, on which no alert fires | F2 |
| `suspend_in_the_pause` | Known: `virsh suspend` succeeded, and the domain ran on | H1, H2 |
| `hooks` | A `virsh migrate` whose libvirtd was killed left an empty QEMU, to which the rules object. That is [libvirt's](suspicions.md). A drain waited for it for over 5 minutes, while it moved the domains that their owners kept migrating back | H1, H2, H3, B4, B1 |
| `severed_links`, `hung_destination`, `bad_links` | The full disk made the hosts' disks fail for good, so replicas stayed missing. One move could not commit, and the rules took its arrival for a restore. One domain's QEMU ended, perhaps because the witness could not write its log | A4, A6, A7, B5, C5, C6, E6 |
| `blackout` | **The rule was wrong.** A source lost power just after a handover. The rule read the source's `stats`, and the report has that pause in `known_pause_us`. It now reads that, with the same limits | E11 |

The checker itself had these gaps. The rules object to each lie that was written for them.

- **The rule of C3 could hardly fail.** Every round allowed 5 s, which is longer than the timeouts that end a move, and it looked only at committed moves. It now takes each drain's own limit, and looks at pauses that were taken back.
  A cut between hosts for guests no longer excuses it. In `cuts_in_pauses` six guests ran on after 0.38 to 0.43 s, under a limit of 0.5 s. Seed 10713 had a draft of that round, whose cuts came too late.
- Only the campaigns compared the count of resends with the logs of arrivals, or held a destination's uplink to a drain's own cap.
- No rule held restarts against cordons. Two missing hashes would have passed as equal.
- A daemon that ends with 0 after a round's SIGTERM is no crash. That excuse has tests of its near misses.
- Not mended: no round fills a host's root disk or the guests' storage, and no rule holds the 10 s of E5.

The scripts of the known issues were run too, all but the slow `restart_reads_the_store_past_the_cap`. 23 of 25 showed their defects at once, and the one of the wrong probe did at a second try.
`commit_into_a_base_keeps_a_domain_down` once waited in vain for either a restart or its usual reason, which is not explained. It showed in four more tries.

| verdict | count | promises |
|---|---|---|
| broken, by a bug | 4 | F2 H1 H2 H3 |
| broken (script) | 17 | A2 A5 A7 A8 A9 A10 B3 B4 C2 C4 D4 E11 H4 H5 H9 I2 I5. I2 has no round |
| objected to only for the full disk or libvirt's empty QEMU, and otherwise held | 7 | A4 A6 B1 B5 C5 C6 E6 |
| not exercised | 1 | A13 |
| held | 67 | A1 A3 A11 A12 B2 C1 C3 C7 C8 C9 C10 C11 D1 D2 D3 D5 D6 E1 E2 E3 E4 E5 E7 E8 E9 E10 E12 E13 E14 E15 E16 F1 F3 F4 F5 F6 F7 F8 F9 F10 F11 F12 G1 G2 G3 G4 G5 H6 H7 H8 H10 I1 I3 I4 I6 J1 J2 J3 J4 J5 J6 J7 J8 J9 J10 J11 J12 |

## The eighth check, of commit `cc4d8c99`

An eighth independent checker ran `tests/checker/promises run 11813 --jobs 4`, at loads of up to about 160 on 32 cores. It took 26 minutes, and all eighteen runs ended.
Seed 11814 repeated `hosts`, `intruders`, `writers`, and three rounds of `drain_with_power_loss`.
In all: 112756 requests, 208 drains, 594 faults, 1770 commits. No record showed a wrong byte, a doubled guest, a changed outcome or a passed cap. The one objection to a "safe" is put down to the recorder.

| round | what happened | promises |
|---|---|---|
| `limit_the_cpu`, both seeds | **New:** a daemon used 0.26 cores in a second under `--cpu 0.25`. A script with larger guests shows up to 0.52 ([the bug](bugs/cpu-limit-is-passed-in-a-second.md)) | E14 |
| `suspend_in_the_pause` | Known: `virsh suspend` succeeded, and the domain ran on | H1, H2 |
| `drain_with_power_loss`, 11814 | Known: a title was changed 17 ms before its host lost power, and the domain was [booted elsewhere without it](bugs/restart-boots-the-base-image.md). That host kept the newer definition, with an event | H3, B4, B1 |
| `drain_with_power_loss`, 11813 | **Not explained:** SIGKILL ended one `gangwayd`, the source of an open move, and the lab had not struck it. The kernel had killed nothing for memory, and reading found no way in which Gangway sends that signal to a daemon. Other work shared the machine, whose process ids came round about every 40 s. It did not happen again | F12 |
| the same | That daemon stayed down for 5 minutes, unknown to the rules. So a domain that was started there was not listed. Another, which `virsh migrate` had brought, was booted there after a loss of power, while every host was cordoned. It was its own host, as recovery.md allows | H1, F2, E3 |
| `stolen_disks`, 11813 | **The recorder was wrong, by all signs.** A source's paused copy seemed to live for 10 s after its commit, and so past "safe". The machine's process ids came round to that copy's in the very moment of the commit. The recorder now compares times of birth too, and `intruders` 11814 had no such objection | E1 |
| `unreadable_record`, 11814 | **The rule is out of date, and was not changed.** After the coordinator had restarted, three guests of groups with rules were refused. That is [meant](bugs/new-coordinator-ignores-a-damaged-record.md): the unreadable guest may be of their group | G4 |

**E11 no longer holds as it was first listed.** That said that only "safe" changes once a drain has finished. Since [a late pause enters the totals](bugs/late-pause-is-missing-from-the-totals.md), the figures of pauses change too, and the list's wording was changed with it.
That happened in 2 of the 179 drains of seed 11813, and both followed their lists of moves.

The checker itself had these gaps. Each mend has its tests.

- Its records left out every `pause`, which the new rules of E11 read.
- The seventh check's rule of E11 accepted reports in which no move had `stats`. Only a source that was struck may now leave none, and both lies are kept.
- The figures of a finished drain could differ between its first watchers, if their calls overlapped. The higher ones must now be borne out by a list of moves.

`promises lie` ran on nine records. The rules objected to every lie in seven. In `sites` and `known-domains` they missed two lies about reboots, which change nothing that the rules can see there:
the rebooted domains had no witness, or were booted on the host that had lost power.
All 33 scripts of the known issues were run once, and each showed its defect.

| verdict | count | promises |
|---|---|---|
| broken, by a bug | 6 | B1 B4 E14 H1 H2 H3 |
| broken as first listed, on purpose; held as it is worded now | 1 | E11 |
| broken (script) | 18 | A2 A5 A6 A7 A8 A9 A10 B2 B3 C2 C4 D4 E10 H4 H5 H9 I2 I5. I2 has no round, and no campaign had a resend for A9 |
| objected to only for the unexplained SIGKILL, and otherwise held | 3 | E3 F2 F12 |
| objected to only by the recorder's or a rule's mistake, and otherwise held | 2 | E1 G4 |
| not exercised | 1 | A13 |
| held | 65 | A1 A3 A4 A11 A12 B5 C1 C3 C5 C6 C7 C8 C9 C10 C11 D1 D2 D3 D5 D6 E2 E4 E5 E6 E7 E8 E9 E12 E13 E15 E16 F1 F3 F4 F5 F6 F7 F8 F9 F10 F11 G1 G2 G3 G5 H6 H7 H8 H10 I1 I3 I4 I6 J1 J2 J3 J4 J5 J6 J7 J8 J9 J10 J11 J12 |

## The same checker, on `e62f8c41`

Three small fixes followed that check, so a developer ran `tests/checker/promises run 11900 --jobs 6` on the code of `e62f8c41`. All eighteen runs ended: 98462 requests, 163 drains, 492 faults, 1351 commits.
70 promises held, 22 are broken by a script that is expected to fail, 3 were objected to in a record, and A13 was not exercised. There were two objections:

| round | what happened | promises |
|---|---|---|
| `suspend_in_the_pause` | [The known bug](bugs/suspend-in-the-pause-is-lost.md) | H1, H2 |
| `hung_destination` | A drain ran for 262 s with no commit. Its guests were handed over, and two of their images were then pruned, each of which freed the source of a copy. It gave up 120 s after the second. The rule counts only commits as progress, and has not been changed | E5 |

## The ninth check, of commit `15908963`

A ninth independent checker ran `tests/checker/promises run 12711 --jobs 4`, at loads of about 100 to 200 on 32 cores. It took 29 minutes, and all eighteen runs ended.
In all: 89186 requests, 174 drains, 488 faults, 1443 commits. No record showed a wrong byte, a lost or doubled guest, a changed outcome or a passed cap.

| round | what happened | promises |
|---|---|---|
| `storm_of_control` | [New](bugs/safe-with-a-spare-copy-left.md): a rack was called safe, and the paused copy of a committed move lived there for 0.9 s more. A source that reports first learns of the commit by a poll, every 2 s. In a script, a source that is cut off keeps its copy, and is called safe. Nothing needs that copy, and drains.md speaks only of moves that are not committed. But the list says "no paused copy" | E1, B1 |
| `limit_the_cpu` | [Known](bugs/cpu-limit-is-passed-in-a-second.md): a daemon used 0.27 cores in a second under `--cpu 0.25` | E14 |
| `suspend_in_the_pause` | [Known](bugs/suspend-in-the-pause-is-lost.md): `virsh suspend` succeeded, and the domain ran on | H1, H2 |

A second checker, which shares no code with the first, read the fourteen records that are not campaigns: 1485 arrivals and restores, 1122 answers of "safe", and the uplinks.
It objected only to the same paused copy. The busiest second had 0.96 of its cap. It caught each of five lies.

Two rules were taken for wrong, and were replaced. The next check found the replacements less strict, so **the old rules are back**. Neither objected in this check. The replacements had tests of their near misses, and objected to nothing in the fourteen records of seed 11900 or of this one.

- **E5** counted only commits as progress, although drains.md has always counted handovers. Now a handover counts, and so does the end of its move. That takes in a prune, which frees the source as a commit does, and which drains.md does not name.
  The limit stays at 180 s. A drain that tries no move and copies no replica now has only 130 s.
- **G4** demanded that every other guest moves. A coordinator that has never read the record cannot know that guest's group, so moves in groups with rules do depend on it.
  Such a guest is excused only if the coordinator has restarted since the damage, and its refusal names the record. The unreadable guest itself must now stay where it is.
  Five more rounds (seed 12712) did not meet that case. In one that killed every control daemon (12713), the old rule objected and the new one did not.

Not mended: no rule holds the 10 s of E5, and no campaign had a resend for A9. The scripts of the known issues were not run.

| verdict | count | promises |
|---|---|---|
| broken | 5 | B1 E1 E14 H1 H2 |
| broken (script) | 22 | A2 A5 A6 A7 A8 A9 A10 B2 B3 B4 C2 C4 D3 D4 E10 F12 H3 H4 H5 H9 I2 I5 |
| not exercised | 1 | A13 |
| held | 68 | A1 A3 A4 A11 A12 B5 C1 C3 C5 C6 C7 C8 C9 C10 C11 D1 D2 D5 D6 E2 E3 E4 E5 E6 E7 E8 E9 E11 E12 E13 E15 E16 F1 F2 F3 F4 F5 F6 F7 F8 F9 F10 F11 G1 G2 G3 G4 G5 H6 H7 H8 H10 I1 I3 I4 I6 J1 J2 J3 J4 J5 J6 J7 J8 J9 J10 J11 J12 |

## The tenth check, of commit `bb9bad9a`

A tenth independent checker ran `tests/checker/promises run 12811 --jobs 4`, at loads of about 90 to 190 on 32 cores. It took 25 minutes, and all eighteen runs ended.
In all: 98599 requests, 167 drains, 495 faults, 1359 commits. No record showed a wrong byte, a lost or doubled guest, a changed outcome, a false "safe" or a passed cap. There were five objections:

| round | what happened | promises |
|---|---|---|
| `drain_with_everything` | [New](bugs/host-without-a-note-keeps-a-definition.md): a host lost power 0.4 s after `virsh start`, when the ledger had the domain's record and the host had no note yet. The domain was booted elsewhere. The host returned and kept its definition, with no guard and no event. In a script, `virsh start` there then ran a second copy of a domain without disks | H3, B4, B1 |
| `suspend_in_the_pause` | [Known](bugs/suspend-in-the-pause-is-lost.md): `virsh suspend` succeeded, and the domain ran on | H1, H2 |
| `commits` | **The rule is wrong, and was not changed.** Both ends lost power just after a handover, before the guest had resumed. The move was aborted, and the guest was restored from its previous image, with that image's hash and an event, as recovery.md says. That happened on the move's destination, so rule 1 took the restore for the arrival | A1, A12 |
| `unread`, twice | **The rule's code is stricter than its text, and was not changed.** Replicas of two images were ordered into a rack 1.5 s before its cordon, and were complete about 3 s after it. Rule 34 allows what "was being sent", but its code knows only of moves. A cordon does not stop such a copy, and the documents do not say so | D6, J12 |

The ninth check's new rules for E5 and G4 were reviewed against the documents of `3253054`. Neither the old rules nor the new ones object to the fourteen records of this check that are not campaigns.

- **E5.** The old rule was wrong to leave out handovers. But that alone does not clear the drain of seed 11900, which ran for 188 s after its last handover. It passes only because a prune now counts, which drains.md did not name until the rule was changed.
  The code had always counted it. The new rule is stricter for an idle drain (130 s for 180 s). It is looser in that any abort after a handover counts as progress, and not only a prune. It raises an error if a move is never decided.
- **G4.** The old rule was not wrong by those documents: store.md said "Other guests move as usual", and spoke of a restarted coordinator in the same paragraph. `f20c487` gave that up on purpose, to keep the rules of groups.
  So the new rule is weaker in that one narrow case, which is a cost of that fix. It is stricter about the unreadable guest itself.

The scripts of the known issues were not run.

| verdict | count | promises |
|---|---|---|
| broken, by a bug | 5 | B1 B4 H1 H2 H3 |
| objected to only by a rule's mistake, and otherwise held | 4 | A1 A12 D6 J12 |
| broken (script) | 21 | A2 A5 A6 A7 A8 A9 A10 B2 B3 C2 C4 D4 E1 E10 E14 F12 H4 H5 H9 I2 I5. I2 has no round |
| not exercised | 1 | A13 |
| held | 65 | A3 A4 A11 B5 C1 C3 C5 C6 C7 C8 C9 C10 C11 D1 D2 D3 D5 E2 E3 E4 E5 E6 E7 E8 E9 E11 E12 E13 E15 E16 F1 F2 F3 F4 F5 F6 F7 F8 F9 F10 F11 G1 G2 G3 G4 G5 H6 H7 H8 H10 I1 I3 I4 I6 J1 J2 J3 J4 J5 J6 J7 J8 J9 J10 J11 |

## A part of the check, of commit `796869a7`

An eleventh independent checker began `tests/checker/promises run 12911` with three jobs and the runs of domains first, and stopped it for lack of time. **Only five of the eighteen runs ended:**
`domains`, `aimed-domains`, `known-domains`, `upset-domains` and `sites`. No run of emulated guests and no campaign is counted, so this does not replace the tenth check.
In all: 26701 requests, 62 drains, 171 faults, 264 commits. There was one objection:

| round | what happened | promises |
|---|---|---|
| `suspend_in_the_pause` | [Known](bugs/suspend-in-the-pause-is-lost.md): `virsh suspend` succeeded in a move, and the domain ran on | H1, H2 |

[The last fix](bugs/host-without-a-note-keeps-a-definition.md) was tried too. Domains that were started, started again, started paused, suspended, transient or brought by `virsh migrate` all came back elsewhere,
when their host lost power as soon as they were listed as active. Before that, each of eleven domains was `found` for under about 0.1 s. By the code, a loss of power in that moment makes it wait, after `virsh migrate` too.
The scripts of the known issues were not run.

| verdict | count | promises |
|---|---|---|
| broken | 2 | H1 H2 |
| broken (script) | 23 | A2 A5 A6 A7 A8 A9 A10 B2 B3 B4 C2 C4 D4 E1 E10 E14 F12 H3 H4 H5 H9 I2 I5 |
| not exercised | 58 | A1 A3 A4 A11 A12 A13 C1 C3 C5 C6 C7 C8 C9 C10 C11 D1 D2 D5 E2 E3 E5 E6 E8 E9 E12 E13 E15 E16 F1 F2 F3 F4 F5 F6 F7 F9 F11 G1 G2 G3 G4 G5 H10 I1 I4 I6 J1 J2 J3 J4 J5 J6 J7 J8 J9 J10 J11 J12 |
| held | 13 | B1 B5 D3 D6 E4 E7 E11 F8 F10 H6 H7 H8 I3 |
