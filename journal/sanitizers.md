# The sanitizers, after the fixes to domains and the store

Both builds of `tools/sanitize` ran on a machine that was very busy.

| commit | what ran | address, undefined | thread |
|---|---|---|---|
| 5631d4b1 | the unit and integration tests | 861, with 200 seeds of the simulator | 855, without the handover's explorations |
| 5631d4b1 | end-to-end tests of domains: arrivals, changes, hooks and others | 32, and two scripts of `tests/defects` | 34, with the emulated drains |
| 3c4b27ab | end-to-end tests of held copies, the latch, leftovers and events | 36 | 37 |

The last row was stopped by the clock, a few tests early. Seven tests were skipped, those of KVM among them. One exploration of the handover did not end within 400 s under AddressSanitizer.
[The long campaigns](long-campaigns.md) have a later run.

AddressSanitizer reported nothing. The others did:

| report | what it was |
|---|---|
| a signed overflow in `Hedge::ask` | [a bug](bugs/hedged-requests-wait-overflows.md), now fixed |
| a race on a cue of `ScriptedGuest` | [a bug of the tests](bugs/cue-is-set-while-the-hasher-reads-it.md), now fixed |
| an invalid vptr in `NoDescriptors` | false: the check needs a pipe when it first sees a type. The test now shows it that type beforehand |
| lost signals in `Injection` | ThreadSanitizer merges the signals that wait. That count is now compared in every build but this one |
| races in libtirpc | it reads all padding into one static buffer. They are suppressed |
| races in GLib's allocator | its locks are invisible to the sanitizer. `G_SLICE=always-malloc` ends them |
| one race between `iconv` and `strlen`, both called by GLib for libvirt | probably the same locks. It is not suppressed, and came once in 37 tests |

## One crash with a corrupt heap

`agent_integration_test` once crashed as it ended, and that was not reproduced. Under AddressSanitizer, each of its tests ran alone, and about 90 ran in two shuffled
processes. About 40 also ran with the destructors of statics, which [test programs now skip](bugs/a-test-program-crashes-as-it-exits.md). None gave a report.
Reading found [a way for it to corrupt its heap](bugs/captured-log-frees-a-sink-in-use.md) between two tests, which was then reproduced and fixed. Nothing shows that this was that crash.

The agents of each test run on until the program ends. So the whole program in one process becomes slow enough to time out under a sanitizer; `ctest` starts one for each test.

## The workers and the shared tables

ThreadSanitizer ran on the unit tests of `base`, `net`, `dedup`, `transfer`, `vault` and `move`, but for the explorations of the handover, which have one thread and take too long.
It also ran on five lab tests, and on two drains of five domains of 512 MiB at 20 Gbps, with libvirt 11.3. It reported nothing in the tables, the workers or `base/inbox.h`.

Its five reports had two causes, which `tests/races.supp` now names: GLib's own locks inside libvirt 11.3's library, and GCC 12's `atomic<shared_ptr>`. One unit test counts private memory, which the sanitizer's shadow spoils, so it is skipped there.
The first drain shared four cores with those lab tests, and was stopped after 180 s with three moves at about 95%. Its logs were not kept. The second took 103 s alone, passed its audit, and had no report. `make sanitize` was not run whole.

The data path's three planted bugs are still caught. Of 40 seeds of `--emulated`, 11 caught `count-reads-before-the-quiet-stop`, and 6 `grant-a-claim-twice`. `sweep-no-unpulled-page` got past 200 seeds, and two unit tests of `FirstPass` caught it.
