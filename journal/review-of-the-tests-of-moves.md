# Review of the changed tests of moves

An independent review read how the tests of the last rounds, and of what follows a domain, have changed since `873581be`. It asked whether each is as strict as before. No test was deleted.

| test | change | verdict |
|---|---|---|
| `e2e/last_rounds.py` | Its wait for the stream outlasts an error of `jobStats()` | As strict. That is only the set-up, and its limit is the same |
| `e2e/test_domain_definitions.py` | A transient domain that arrives at its old definition is now persistent | Demanded: a move must not remove the only definition. It now also checks the disk after a boot. `docs/libvirt.md` and H3 still say, with no exception, that a transient domain stays transient |
| `e2e/test_domain_images.py` | It waits for the destination's daemon to be idle before it replaces the image | As strict. The case is "after the destination's last look", and the assertions are the same |
| `e2e/test_domain_move_files.py` | The returning host waits for `vm settle`, and no longer drops its autostart by itself | Demanded: a list never makes Gangway act. It still starts no second copy, and one definition is left |
| `e2e/test_hostile_claims.py` | A next boot that is too large is refused, where it lost its autostart | As strict. The victim never gets it, the dry run says so, and the check of inherited state stays |
| `e2e/test_libvirt.py` | The taint is logged before the migration begins | As strict. It still excuses only a copy that has migrated away |
| `e2e/test_libvirt_faults.py` | A returned domain with a disk is first settled as advised | Demanded: an administrator names its disks. The later assertions are the same |
| `e2e/test_ordinary_domains.py` | Five new cases | Stricter |
| `defects/arrival/hung_source_libvirtd_cuts_the_guest_off_its_disks.py` | One more wait, for the list | As strict. No assertion has changed |
| `defects/meanwhile/suspend_after_the_quiet_stop_is_undone.py` | The daemon stays frozen through the quiet stop | As strict. That stop is now one call of libvirt's. The suspend still comes after its end, and before the daemon looks |
| `defects/belongings/`, `defects/bytes/`, and two of `defects/watch/` | They are no longer known issues | Stricter |
| the other five of `defects/watch/` | `# Open:` has become `# Slow:` | The scripts are the same, but CI does not run them |

`e2e/test_domain_jobs.py` and `unit/libvirt/job_history_test.cc` cover the subjects of four of those five in CI.
The review found no such test for `moving_guest_eats_its_hosts_memory.py`, so CI may not notice if QEMU is no longer parked.
CI does not run `defects/belongings/move_drops_autostart_once.py` either, since that needs libvirt 11.3.
