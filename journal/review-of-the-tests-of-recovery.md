# Review of the tests that changed with the recovery from a lost host

An independent review read each test that 873581be..8a6c5467 changes. None was deleted. It asked whether each is as strict as before, or differs only as the new rules demand: a list never makes Gangway act,
an administrator names the disks, and a loser waits for the winner. It built nothing, so it did not see whether a changed test fails without its fix.

## Weaker

| test | what it no longer shows | the remedy |
|---|---|---|
| `domain_rules_test.cc`, `is_to_start()` | That a rebooted winner with autostart is ever started. The predicate now needs `kCleared`, and nothing demands the step that leads there. A `next_step()` that skipped `kAwaitSearch` and released the domain unstarted would pass. The simulator's `owed_autostart` would still catch it | In `expect_good_end()`, demand that such a winner ends with `kCleared` or `kAwarded` |
| `test_a_new_store_ends_no_copy_until_…[aborted]` | `vm settle web --on SOURCE` for a running source after a new store. `--all` has replaced it, which skips `check_keeper()` | Make `--all` a further case |
| `old_definition_keeps_a_domain_from_returning.py` | Its control no longer has a branch that looks at the returned domain's autostart. The case itself is stricter | Assert the autostart |

## Different, as the rules demand

| test | verdict |
|---|---|
| `forgotten_host_starts_a_second_copy.py`, `test_a_lost_host_starts_no_domain_that_was_defined_elsewhere_meanwhile` | The host stays fenced and keeps its autostart. Both are stricter: they go on to one definition, and the second no longer waits for the coordinator to see the copy. Neither has [a host that is lost after an award](bugs/settled-host-that-returns-autostarts-a-second-copy.md) |
| `test_a_returned_domain_starts_only_on_the_file_that_it_wrote_last` | Stricter. Every case must be fenced, one is new, and one is no longer expected to fail. It compares only the top file, and so misses [a wrong chain](bugs/named-disk-keeps-its-old-backing-chain.md) |
| `test_a_stranded_domain_with_an_overlay_…` | As strict. The advice now names the saved file, so the two cases have exchanged their commands |
| `settled_disk_keeps_the_old_encryption.py` | Stricter: a refusal no longer passes |
| `domain_troubles_test.cc` | As strict. Three tests now need `vm settle`, and assert that the source keeps its definition until then. Two need `--ignore-silent-hosts`, and one of them asserts the refusal without it. A third host is still refused an unknown move, but now only because nothing is saved |
| the rest of `domain_rules_test.cc` | It has twenty times the inputs, and three more invariants. Its longest chain is 10 for 9, since there are new steps |
| `tests/sim` | The workload is only moved. `keeps()` hides a definition that only `--lost-hosts` makes. An award skips the check that a move has one outcome, although it need skip only the keeper's half |
| `simulated_racks_libvirt.cc`, `domains_fixture.h` | They follow the protocol |
| `roll_test.cc` | One cancel now says `ended`, since a rack stays held otherwise. A new test has the cancel without it |
| `process_memory_test.cc` | A shared file may have holes now. The new test demands exactly the file's, also for a page that is not mapped. A private mapping still has none |
| `suspend_after_the_quiet_stop_is_undone.py` | As strict. The quiet stop ends without the daemon now. The suspend still comes after it, with the daemon stopped |

## As before

`machines.py`, `test_domain_storage.py`, `routes_test.cc`, `store_quorum_test.cc` and the ledger's `domains_test.cc` only gain something. `last_rounds.py` lets a wait outlast an error, with the same condition and limit.

Seventeen scripts went from `# Open:` to `# Slow:`, with their checks unchanged, so CI does not run them. Nine name no faster test: the five of `watch/`, the two of `shutdown/`,
`cancelled_roll_drains_an_uncordoned_rack.py` and `host_with_an_open_drains_staged_pages_is_called_safe.py`. Whether CI has another test of each was not checked.
