# The driver cannot record a move on Nova 2023.2 and later, and does not start on 2026.2
Cause: down. State: fixed.

**Found by.** An independent reviewer, on real clouds with Nova 31, 33 and 34. Most of the points below came from comparing, for each release from 26 to 34, every function that the driver calls or overrides.
**How it showed.** After a source's loss of power the guest ran at its destination, and Nova had it `MIGRATING` on the dead host for good. On 2026.2, `init_host` failed.
**What caused it.** Only Zed had been tried.
- From 28 on, `Instance.save` refuses a new `node` without a `compute_id`.
- 34 has no `utils.spawn`. Its successor would not do either: without eventlet that pool has ten threads, and the driver's threads wait without limit.
- 34 has real threads, so a loop over the list of departures could skip one while another ended. An order would then not have waited for its move.
- 34's `_get_volume_config` has lost an argument.
- 31 adds `allow_share` and `deny_share`, which passed the gate.
- 34 waits at SIGTERM only for entries that are bound methods, and the gate had made them plain functions.
- Without eventlet, `max_concurrent_live_migrations = 0` means 5. The doctor took it for no limit.
- Newer releases power an instance's cores down in `post_live_migration_at_source`. A source that came back late would have used the numbers of the destination's cores.

**The fix.** Each of those, with the driver's own threads and a list whose loops see a snapshot (`threads.py`). `GANGWAY_NOVA` runs the driver's cases and the lab's cloud on the Nova of a newer Debian.
**The test.** The campaigns `nova-sid` and `nova-trixie`. In `tests/nova/driver_cases.py`, see `test_a_repair_names_the_new_host_in_every_field` and its neighbours.
