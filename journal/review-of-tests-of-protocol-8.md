# Are the tests that changed with protocol 8 as strict as before?

A fault test may not get easier. So a reviewer who wrote none of it read each test that was modified from `67402373` (0.2.0) to `fbd9283d`.
**The verdicts here are model-labelled.** They come from reading. Only `test_domain_owners.py` and its new neighbour `test_moved_disks.py` were also run, on libvirt 11.3, and passed.

| test | what changed | verdict |
|---|---|---|
| `e2e/test_domain_owners.py` | It wanted the label in the live XML and none in the definition. It now wants none in the live XML | As strict on every fault and every owner. **One check is lost:** that a move adds no label to the definition. `test_moved_disks.py` shows that only indirectly, by a cold boot after which the disk returns to root |
| `unit/libvirt/domain_memory_test.cc` | The small blocks are given, and no longer found in the process | Stricter on the annex: pages keep their places, and none gets two. **Finding the blocks has lost its unit test.** No test names `QemuRecords`, so only real moves exercise it |
| `integration/agent/writing_devices_test.cc` | An untracked guest whose pages differ after the save is `CHECKED`, and no longer `SKIPPED` | **Not equivalent.** See below |
| `integration/control/old_domains_test.cc`, `unit/net/credentials_test.cc` | Cases were added | Stricter |
| `defects/arrival/hung_source_libvirtd_cuts_the_guest_off_its_disks.py` | libvirtd is stopped once the read-only mount exists, and not 0.2 s after Perform | The same fault, length and judgement. But its trigger is now one of the guards that it tests: without that mount it exits with 2, not 1. That still fails. It no longer asks where `vm list` has the guest |
| `defects/arrival/libvirtd_restart_in_a_move_fails_the_guests_writes.py` | It watches the owner until the restart has ended | Stricter |
| `defects/lib/machines.py` | The control host's daemons run outside the machines. The package is put together by hand. Another CPU and clock, and a shorter grace period of NFS | As strict for the three scripts that used it: they keep AppArmor, NFS and `failure_timeout`. They no longer run cpack's package or the control host's units |

## `CHECKED` now says less

The assertion is as exact as before, but it expects another answer, and the commit (`c1c65cef`) gives no reason.
If nothing tracked a domain's writes, `check_all()` now drops every differing page, so that check cannot fail. The code's argument is that the pause has read all memory.
That makes the move right, but it is not a second check. `docs/tracking.md` and `proto/ledger.proto` still say that this case is `SKIPPED`. Either they or the code must change.
No test is left for the branch of `check_all()` that still gives no result.

**Since mended.** That case is `SKIPPED` again, with its old assertion. The checks of the definition and of `vm list` are back, and `unit/libvirt/records_test.cc` finds the small blocks.
The trigger of the hung libvirtd is still the mount.

## What the new tests leave out

- No test expects "changed while it was paused", or "differs from the source's" for a small block.
- No test makes Prepare fail while libvirt sets owners. The label covered that, and [the hook does not](bugs/failed-prepare-gives-the-guests-disk-to-root.md).
- The lab gives each libvirtd that it starts a new mount namespace. So no mount of the hook outlasts a libvirtd there, as it would on a real host.
