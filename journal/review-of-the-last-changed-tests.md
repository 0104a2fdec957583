# Are the last changed tests as strict as before?

An independent review read the changes to existing tests from `2b8c1a61` to `3a0b21df`, and the last earlier ones to `test_latch.py` and `old_domains_test.cc`.
The verdicts are model-labelled, and come from reading alone. No test was deleted. Two rules of the checker allow more, and two scripts check less.

## Weaker

| test | change | verdict |
|---|---|---|
| `rules/guests.py` | A finished drain's `stranded` may change | Needed: `api.proto` says that it changes. But any fault of the named host, from 30 s before the earlier report, excuses any change of its entry |
| `rules/answers.py` | A daemon may die of the recorder's SIGTERM within 0.5 s of its restart | A narrow excuse, and four cases test its bounds. A crash is still reported |
| `host_in_a_misspelt_rack_is_overlooked.py` | A warning no longer passes for a fix | Stricter about "safe". But it no longer asks the doctor, and we found no other test of that warning |
| `settle_takes_a_host_that_the_backup_lacks_for_forgotten.py` | None | It accepts any refusal, and `vm settle` now refuses for the paused copy anyway. It needs `--discard` to show its own defect. `test_latch.py` still demands the right refusal |

## The others

| test | change | verdict |
|---|---|---|
| Scripts and tests of rolls, `verdicts/rolls.py`, `package/inside` | `--reboots=false` | The same: that was the default. Two tests of `test_roll.py` drop `--reboots`, and so check the new default |
| `roll_reopens_a_rack_that_fell_silent_in_its_check.py` | `--host-timeout 30s` | As strict. The roll now waits, and a reopened rack still fails the script |
| `roll_test.cc` | A repeat needs `--rerun`, and the rebooted control host answers | Stricter. It had let a silent control host count as back |
| `drained_hosts_test.cc` | A cancelled roll reports the end of its check | Needed: a check now holds its rack. The assertions are the same |
| Five scripts of `settle/` | `--discard` | As strict. Without it, the new refusal would hide what they test |
| `test_latch.py`, `domain_troubles_test.cc` | `vm settle` must refuse first | Stricter. The second now ends the paused copy by hand, so it leaves `--discard` to the first |
| `old_domains_test.cc` | It names the kind of error, and has a new case | Stricter |
| `upgrades.py`, `upgrade_live.py` | Another host is the silent one | As strict. The first had been confirmed off, so the test was wrong. `test_upgrade.py` keeps `--ignore-silent-hosts` |
| `frozen_senders_bytes_pass_a_new_leaders_cap.py` | The other drain must fill 0.4 of the cap, not 0.8 | Its limit is the same. This lower bound of its set-up follows the fix's cost: a new leader grants only half at first |
| `test_api.py`, `operators.py` | Replies are checked against a closed copy of the schema | As strict, although the published one now allows further fields |
| `peer.py` and its users | It enters the lab's network itself | The same calls, with the same certificates |
| `faults_lab.py`, `guest_that_sleeps_before_its_pause_is_woken.py` | The moment is forced, and not raced for | As strict. The second is still a known issue |
| `loser_undefines_before_a_returned_domains_source_reports.py` | The disk must be on the destination, not on any host | Stricter |
| Scripts that lose `# Open:` | They must now pass | Stricter, but CI does not run those with `# Slow:` |
| All others | Only additions or comments | As strict, or stricter |
