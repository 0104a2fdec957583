# The long campaigns, after the fixes that followed 3253054

All ran on one machine of 32 cores, at load averages of 60 to 430, while the last fixes were being made. So each row names its commit. The code was last changed in `e62f8c41`, and **only the rows that name it are of the final code**.

| campaign | commit | result |
|---|---|---|
| the reviews' 167 scripts | `d1dccb00` | 155 no longer show their defect. The next table has the others |
| their 6 scripts for whole machines with NFS | `d1dccb00` | 3 are gone. 2 could not set their cases up, and the project's copies of them pass. One [still showed its defect](bugs/hung-mount-of-a-neighbour-stops-arrivals.md), and is gone at `51a87350` |
| the project's 5 scripts for whole machines | `51a87350` | all pass |
| the simulator: 59,000 ordinary seeds, 22,000 with `--domains` and 11,000 with `--stalls` | `d1dccb00` to `c4ede9e8` | 8 failed, and all pass now; see below |
| the simulator: 2,000 ordinary seeds, 1,000 with `--domains` and 7,000 with `--stalls` | `27cfbab0`, `cc4d8c99` | none failed |
| the simulator: 20,000 ordinary seeds, 6,000 with `--domains` and 2,000 with `--stalls` | `e62f8c41` | **one failed, and still does**. So the aim of 100,000 seeds with no failure is not met |
| `scenarios/chaos.toml`, seeds 1 to 10 | `1d79a442` | every audit passed |
| `scenarios/large-faults.toml`: two guests of 8 GiB, a killed destination, a partition and a loss of power | `bf3e22bf` | the audit passed, with one restore and 2 pages resent. The guests hashed their memory in each pause, and the pauses of 32 and 34 s passed their limit of 30 s |
| a year of maintenance, seed 7001 | `45707355` | no objection in 100 drains. The run before it found [a bug](bugs/vm-reboot-takes-a-restart-for-its-own.md) |
| `tests/libvirt/all-faults` | `1d79a442`, `e62f8c41` | 180 of 180 pass |
| `tests/libvirt/backports` | `1d79a442` | 93 pass, 1 is skipped. 2 failed since the lab lacked libvirt's storage driver and showed its daemons different firmware files; they pass at `8d802a47` |
| `tests/package/check` | `51a87350` | passes, under systemd in containers |
| libFuzzer's seven targets, 300 s each | `5c9dd27a` | nothing |
| `pages.py` for 300 s, and `replies.py` with five seeds of 150 s, under the sanitizers | `c4ede9e8` | one seed found [a bug](bugs/absurd-figures-overflow-the-coordinators-sums.md), and is clean with its fix |
| AddressSanitizer and UBSan | `b77f5fad` | no report in 928 tests, 7 of them skipped, and 4 drains. One exploration was stopped after 10 minutes |
| `tests/kvm/campaign --drains 3`, a tenth of its usual length | `16382edd` | no page differed in the 54 moves of nine cases. The tenth hung for [a fault of the lab's](bugs/labs-domains-share-one-macvtap.md), and passed with 8 moves at `51b3ef97` |
| ThreadSanitizer | `b77f5fad` | 927 tests and 4 drains passed. Its one report is of a race that is meant, and is now in `tests/races.supp` |
| the 21 planted bugs | up to `c4ede9e8` | each is caught by at least one check. The lab's test for `trust-a-stale-digest` only times out; the simulator catches that one |
| `make demo` and `make demo-libvirt`, from a fresh clone | `c4ede9e8` | both pass their audits |
| the 11 slow scripts that are not expected to fail | `e62f8c41` | all pass |
| the 24 scripts that are new since `c4ede9e8` and are neither slow nor expected to fail, five times each, at loads of 130 to 165 | `e62f8c41` | 120 of 120 pass |

## The reviews' scripts that did not pass

| script | why |
|---|---|
| `domain_waits_for_a_host_without_libvirt`, `vm_create_accepts_a_host_that_is_off` | They show. Each insists on another remedy than ours, and was replaced |
| `repair_undoes_qemus_writes_and_hangs_a_channel`, `shutdown_after_undone_handover_deletes_definition`, `stopped_daemon_freezes_a_throttled_domain` | They cannot set their cases up any more, and were replaced |
| `hand_started_domain_is_started_twice`, `autostart_is_lost_after_migrating_back` | They remove one file of the guard, which now has two. They pass at `36128bf7` if they remove both |
| `attribute_gives_any_file_to_qemus_user`, `stopped_daemon_freezes_throttled_guest` | Their set-up failed on the overloaded machine. They pass at `36128bf7` |
| `thin_cap_is_passed_in_a_full_rack` | Its cap is now refused as too low |
| `idle_leader_lets_calls_pass_the_cap`, `store_stall_passes_the_cap_in_a_full_rack` | Their drains timed out at a load of 400. Both pass at `e62f8c41` |

## The seeds that failed

None lost, doubled or changed a guest.

| seeds | cause |
|---|---|
| 7101094, 8013967, with `--stalls` | a drain gave up [6 s late](bugs/refused-copy-counts-as-progress.md), or [5 s early](bugs/drain-gives-up-early.md) |
| 8003516, with `--stalls` | [a running guest was listed as paused](bugs/running-guest-is-listed-as-paused.md) |
| 8032560 | [a restore hung with its disk](bugs/restore-hangs-on-a-hung-disk.md) |
| 8045580, 8050590, with `--domains` | [a lost domain left the list](bugs/late-take-up-ends-a-lost-domains-record.md) |
| 8043435, 8083863, with `--stalls` | [the audit's own fault](bugs/drain-gives-up-early.md): in its sum, one guest's return hid another's departure |
| 10031578 | [a replica that did not exist was counted](bugs/empty-and-full-disk-keeps-a-replica-listed.md) |
| 10085950, with `--domains` | **open:** [a domain was down with no reason shown](bugs/domain-that-is-migrated-on-is-down-without-a-reason.md) |
