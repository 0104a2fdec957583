# The long checks of release 0.2.0

All ran on one machine of 32 cores, beside other work, at load averages of 140 to 870. That left them a fraction of the cores that they need, so **most were stopped by the clock, and some did not run.**
`src/` was last changed in `c43ae035`. The rows that name `2c92d8a1` are of that source, and the others are earlier.

| campaign | commit | result |
|---|---|---|
| `tests/libvirt/all-faults` | `2c92d8a1` | 157 of its 236 cases ran, and all passed |
| `tests/libvirt/backports` | `2c92d8a1` | 101 of its about 230 tests ran: 97 passed, 1 was skipped, and **3 failed** |
| `tests/libvirt/services`, with Ceph and DPDK | `2c92d8a1` | both passed |
| libFuzzer's seven targets, 55 s each | `2c92d8a1` | nothing, in 2.6 million inputs. Nor had 60 s each found anything at `dbbbdefb` |
| AddressSanitizer and UBSan | `dbbbdefb` | no report in 498 of the about 1,200 C++ tests (6 were skipped), in 41 labs with domains, stagings and rolls, and in 40 seeds each of `--domains`, `--staging`, both together, and `--steering --staging`, from 46000001 |
| ThreadSanitizer | `dbbbdefb` | [no daemon could start](bugs/thread-sanitizers-build-crashes-as-it-starts.md). With that mended, 11 labs passed, **1 failed**, and it reported [a race](bugs/decoder-reads-a-guest-while-it-is-attached.md), which is fixed |
| ThreadSanitizer | `2c92d8a1` | no report in 156 C++ tests, in `move_test` without its explorations, and in 6 labs, of which **1 failed** |
| the three scripts with real NFS and AppArmor | `dbbbdefb`, `2c92d8a1` | no result: each time, the first was stopped unfinished, for lack of cores |
| chaos, the planted bugs, `tests/kvm/campaign`, `pages.py` and `replies.py` | | not run. [Their last runs](long-campaigns.md) were before the work on speed |

## The failures

| test | what happened | cause |
|---|---|---|
| `test_the_second_hook_does_not_say_moved_of_a_domain_that_goes_back`, on libvirt 11.3 | The test kills the new QEMU after the handover. The domain did not go back: it was kept shut off at its destination, and reported as down | Probably a race in the test. It thaws a libvirtd for which both the call to finish the migration and the end of QEMU are waiting. That libvirtd's log shows that it went on with the call. To see how often that happens, the test ran 6 more times on libvirt 9.0 and 3 on 11.3, and passed |
| `test_a_domain_that_writes_faster_than_the_cap_is_slowed_and_moved`, on libvirt 11.3 | Two attempts were aborted, since the last pages would have taken 4.5 and 2.1 s, with a limit of 2 s. Then the lab's 180 s ended | Not established. The load was 350 to 600, and both hosts were reported as overloaded |
| `test_a_snapshot_before_the_commit_is_in_the_definition`, with an encrypted disk | libvirtd could not define a secret | That libvirt 11.3 had been unpacked without its driver for secrets. The test passes on one that `tools/unpack-libvirt` makes today |
| `test_two_racks_drain_into_two_with_residents`, twice under ThreadSanitizer | The lab gave the drain up after 180 s. The audit passed | Probably too few cores for eleven slowed daemons: they kept finding each other silent for 2 s, and the coordinator kept changing |

## The simulator

Of 24,600 seeds from 40000000, in eleven workloads, five failed. They were found after the last change of `src/`, and are open. `tests/e2e/test_known_seeds.py` replays them.

| seed | what happened | cause |
|---|---|---|
| `--domains --seed 40006277` | `virsh migrate` brought d1 to r1b from r3c, whose rack was cut off. Its next move was undone, and r1b lost power. When r1b returned, it dropped the autostart, "since r3c has it too" | Probably an outdated inventory of r3c |
| `--domains --staging --seed 40011179` | r2a lost power at d7's handover, and was confirmed off. The source undefined d7. r2a returned and started it, although the simulator had seen no `sync_arrival()` since it was defined | By a review's reading: d7 had just left r2c, whose libvirtd then stopped. `Inventory::absorb()` takes an answer with an error for a fresh one, so the coordinator concludes that others have taken d7, and leaves it with r2a. The settler syncs only for `kWonShutOff`. The simulator calls that a lost TPM. A real host has synced the TPM and the firmware variables before the handover, but would lose the checkpoints |
| `--domains --staging --seed 40019223` | 0 resends were reported, and 23 happened | Not established |
| `--domains --staging --seed 40021198` | d7 ended with another autostart than it should have | Not established |
| `--domains --unreadable --seed 40023952` | 0 resends were reported, and 6 happened | Not established |

## Other checks of the final source

The package drained and rolled a rack in eight containers, by its guide's commands. `make demo` passed from a fresh clone.
`make demo-libvirt` refused three of its six guests on two busy cores, and passed on a machine with free ones.
The four live upgrades passed before the last fixes; a repeat on those two cores timed out, and one on free cores passed.
The other 79 cases of `all-faults` passed later. Of 65 more tests of `backports`, seven failed in `abort_without_a_daemon()`, which [killed the daemon too late](chance-failures.md). With that mended, its ten tests pass on libvirt 9.0 and 11.3.

## What changed in the checks

- `tools/sanitize` now also runs tiny and Linux domains, a staging and a roll, and the simulator with `--domains` and `--staging`.
- `tests/planted/run` stops the simulator once it has caught a bug. A bug that it misses still gets all 1,000 seeds.
- No target ran 17 slow tests of `tests/e2e`. The campaign `slow-tests` now does.

None of these three has run in its new form, although the sanitizers' new labs and seeds ran by hand.
