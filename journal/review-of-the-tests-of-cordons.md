# Are the changed tests of cordons, rolls and the store as strict as before?

An independent review read the tests that were changed between `873581be` and `2e4f5fb7`. No test of these features was deleted, and no limit, timing, workload or seed was loosened.

| test | change | verdict |
|---|---|---|
| `roll_test.cc` | The test of staging cancels with `ended` | Needed: a rack now stays held after a cancellation, and the second pass rolls it again. Its assertions are the same. It no longer shows that a plain cancellation ends the staging, though that is the same code |
| `record_gc_test.cc` | It lifts the cordon before it waits for the drain to be dropped | Needed: a route now belongs to its cordon. `routes_test.cc` has the other half |
| `test_api.py` | `uncordon` must fail until the cancellation says `ended` | Stricter |
| `config_test.cc` | A host with no address in its subnet gives `kFailed`, not `kInvalid` | As strict, with the same text. Needed: a passing state is no bad configuration. Two addresses in the subnet now give `kFailed` too, which this test does not cover |
| `simulated_racks.cc` | The count of resends names every source as having answered | As strict: a real rack does so if all answer. The fake cannot leave one out, so tests on it do not check that rule |
| `simulated_racks_libvirt.cc`, `domains_fixture.h` | They follow the new `vm settle` | As strict. The fake still refuses to define anything for the request, and by default no silent host is ignored |
| `sim/fakes/store.cc` | It checks `expect_at_least` | Stricter |
| `removal_test.cc`, `two_rolls_take_the_stores_majority.py` | A `co_await`, and an import | The same |
| `routes_test.cc`, `store_quorum_test.cc`, `service_test.cc`, `client_test.cc`, `member_test.cc`, `recovery_plan_test.cc` | Only additions | Stricter. The addition to `client_test.cc` also passes if both loads fail |
| `upgrades.py`, `upgrade_live.py`, `test_upgrade.py` | Protocol 7 is added | As strict for 5 and 6. Only an empty `other_holder` may be missing. `vm settle` must now refuse first, as "unknown is not no" demands |

## What CI does not run

Nineteen scripts of `safe/`, `routes/`, `shutdown/`, `store/` and `bounds/` went from `# Open:` to `# Slow:`. Their checks are unchanged, but only `make campaigns` runs them. Most name a faster test. Four do not:

- `shutdown/guest_is_shut_down_after_its_drain_was_cancelled.py`
- `shutdown/shut_down_although_another_domain_stays.py`
- `safe/cancelled_roll_drains_an_uncordoned_rack.py`
- `safe/host_with_an_open_drains_staged_pages_is_called_safe.py`

The limit of `bounds/rack_stops_with_257_open_drains.py` is in `routes_test.cc`.

## Two unchanged tests allow a way around `--reboots`

In `test_roll.py`, a rack whose reboot is still awaited opens after `rolls cancel` and `uncordon`, with no `--ended`, and after a repeat without `--reboots`.
Both take an administrator's command, but neither asks whether a host is yet to go down.
