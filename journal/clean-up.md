# The clean-up

## guest/, daemon/, cli/, api/ and ca/

`guest/` now has its interfaces at the top, and four folders: `tracking/` knows which pages have changed, `process/` reaches another
process through the kernel, and `libvirt/` and `emulated/` are the two kinds of guest. `tools/check-layers` lets only `guest/vmm.cc`
name a kind, and only the two kinds use `process/`.

**What went** (last in 452451e). All of it had served the QEMU that Gangway once started itself.

- The key `guests.user` and `PR_SET_NO_NEW_PRIVS`. They confined only emulated guests, whose program is not in the package.
- `VmmProcess`, `ProcessBackedVmm`, `Launch` and the class `Socket`. Each had one user left.

**One path.** Both kinds of guest hold a `ProcessMemory`, the only `Memory` in `src/`. Nothing in `tracking/` or `process/` asks for a
guest's kind, so there was no second path to remove. The simulator shares `tracking/`, and fakes the kernel below it.

**What stayed.**

- `emulated/` and `gangway vm create` serve only the lab. They stay in `src/` because the lab must drive the daemon that users run.
- `emulated/spawn.cc` still clones twice. With `posix_spawn`, a daemon that is killed could leave a guest that no record names.
- `process/socket.cc` is not in `emulated/`, because the socket for QEMU's stream needs it too.
- No command of ours calls `PUT /v1/groups/NAME`, but it is in the documented API.

A search for each declared name, and for each field of `api.proto`, `doctor.proto`, `domains.proto` and `domain_move.proto`, found nothing else
unused. The five folders shrank from 11,037 lines to 10,782, which is 2.3%. The aim was 5%.

## control/, rack/, placement/ and etcd/

Administrators' requests are in `control/requests/`. Grants are *released*, and no longer "settled". "Ticket" now means only the MAC: a
place in the budget's queue is an `AskId`, and a supervisor has a `state_id`. A drain's plan is in one of four named states, `PlanState`.

**What went** (last in f446195). No mechanism was deleted, only second ways of doing one thing.

- Six flags that each kept one background task from running twice. They are now `SoleTask`.
- Four loops that asked several racks at once, and four that asked several hosts. Each kind is now one `ask_each`.
- `SlowHosts`, `DiskReservations`, `AbsenceCheck` and the files `standby` and `speed_meter`. Each had one user, and has joined it.
  `obstacles` held three unrelated functions; what is left of it is `drain/dry_run`.
- Two fields of a store member's health that nobody read. A search for each declared name found nothing else unused.

**A bug that the reading found.** A plan read the survey's predicted pauses from a thread of the pool, while the loop could be adding to that map.
It now reads them on the loop, and `Survey::pause()` asserts that. No failure has been traced to it.

**What stayed.**

- `stall_clock` and `forecast` are both about time, but one says when to give up and the other when the drain will end. `replanner` chooses racks for
  guests that have no order yet. `rebalancer` chooses among the hosts of one rack, by measured speeds, and for open moves too.
- Choosing a host late, beside redirecting. It [halves the redirects](redirects.md#the-choices) for a few lines.
- `control/` still fills `api::` messages itself. Types of its own would repeat each field.

The four folders shrank by about 2%. The aim was 5%, which would have needed a mechanism to go, and we had no measurement against any.

## base/, net/, page/, vault/, replication/, dedup/ and transfer/

**"Loop only" is asserted**, in release builds too, by `check_on_loop()`: one comparison of thread ids. Only the loop can start a coroutine, and
`spawn`, `TaskGroup`, `CondVar` and the pools check that. So do the plain functions through which a connection sends, a log grows, or a page is recorded.
Functions that only read are not checked. It found no violation. The simulator has one thread, and cannot find one.

**What went** (last in 840d649): unencrypted frames (`GWF1`), and images whose manifest or maps had no digest. No release wrote either.

**What was cut.**

- `Connection` gave its framing to `MessageReader`, `MessageWriter` and `message_format.h`, and its accounts of grants to `GrantsInFlight`.
  It has 280 lines, not 441. It still has the calls, the lanes and the watch on its peer, because that watch reads the other two.
  `state<T>()` replaces its `std::any`.
- `vault/` is one host's storage, and may use only `page/` and `base/`. All that talks to other hosts is in the new `replication/`.
- `cpu_budget` and `cpu_throttle` became `base/cpu_limiter.h`, so only a guest is "throttled".

**The fingerprint predictor gains nothing that matters on real guests.** The bytes that it left out of offers were counted in three drains of
eight libvirt domains of 256 MiB, all from one host: `bench/libvirt/fleet.toml` at a third of its size, at cf00873.

| offers that used it | bytes saved | offers repeated, which costs a little of that | all offers | the drain, with headers |
|---|---|---|---|---|
| 40, 23, 20 | 16,315; 5,150; 4,563 | 4, 0, 0 | 1.75, 1.76, 1.79 MB | 138, 154, 152 MB |

That is 0.01% of the drain or less. Over an eighth of these guests' pages are pulled, so it is nearly always off. Even a perfect predictor could save only 1.3%.
It stays for `clones`, where it saves 8%. Real guests that were cloned from one snapshot were not measured.

A search for each declared name, and for each symbol that no other file uses, found two unused accessors, and the tree repeats no code here.
These folders have as many lines as before, about 12,960: the two cuts added what was deleted. The aim was 5% fewer.

## ledger/, move/ and agent/

**What was cut.**

- `ledger/` is three layers: `rules/`, `server/` and `client/`. The server and the client cannot include each other, and `tools/check-layers`
  lets `rules/` use only the headers of `base/` that do no I/O.
- A move's steps, from its opening to its commit, are two short functions in `agent/moves.cc`, under a diagram of both ends. Each end
  asserts their order (`move/phase.h`). `agent/` has folders for `domains/` and `images/`.

**What went** (last in 30727b9): `move/commit.cc`, `GuestReconciler::finish_move`, and two public fields of `LocalGuest`. `leaving` is now
true for as long as a move holds or awaits the lock. That is the one known change of behaviour: the field had stayed set if a move ended by
throwing, for example in the source's check, and the instance was then left out of surveys and lent no pages.

**Evidence that the decisions are the same.** The simulator's logs before and after were compared for 180 seeds, 50 of them with domains and 30
with stalls. 124 were equal byte for byte. A connection fails its open calls in a hash table's order, which differs between builds. With an
ordered map there, 158 were equal. The other 22 were not traced to a cause. So a seed replays exactly only in the build that ran it.

**What stayed.**

- Domains and emulated guests still have a reconciler each. They look alike, but decide differently on purpose: a domain that has stopped is
  given up, while an emulated guest is started again, and a domain that the record does not name is usually left alone.
- Dead processes are polled for twice, every 0.5 s for domains and every 2 s for all running guests. One poll would change one of those times.
- `LocalGuest::compression` is still a public field. It belongs to the agent's trials, and not to a move.

A search for each declared name found no dead code, and a search for repeated runs of lines no repeated logic. The three folders had 9,265 lines and have 9,259: the
new files' headers took back what the deletions saved. The aim was 5%.

## The result

Lines of `.cc` and `.h` files. *Before* is `6218b5f`, and *after* is `37a9be7`. `src/` shrank by only 1%, in lines and in bytes, and is still 29% larger than at `bc75d3f`.

| folder | `bc75d3f` | before | after |
|---|---|---|---|
| agent | 1,524 | 3,348 | 3,429 |
| api | 1,006 | 989 | 984 |
| base | 1,544 | 1,806 | 1,839 |
| ca | 273 | 273 | 273 |
| cli | 1,817 | 2,082 | 2,072 |
| control | 6,122 | 8,212 | 8,001 |
| daemon | 482 | 510 | 509 |
| dedup | 2,074 | 2,082 | 2,066 |
| etcd | 1,763 | 1,900 | 1,893 |
| guest | 2,929 | 6,698 | 6,470 |
| ledger | 3,010 | 3,568 | 3,560 |
| move | 1,753 | 2,349 | 2,273 |
| net | 2,030 | 2,308 | 2,442 |
| page | 1,477 | 1,454 | 1,436 |
| placement | 1,166 | 1,403 | 1,388 |
| rack | 1,575 | 2,355 | 2,339 |
| transfer | 2,026 | 2,167 | 2,085 |
| vault and replication | 3,042 | 3,142 | 3,096 |
| since deleted | 125 | | |
| all | 35,738 | 46,646 | 46,155 |

`standard`, timed alternately on an idle machine with seeds 3201 to 3203:

| | drain, s | CPU, s | pause p50, ms | worst pause, ms |
|---|---|---|---|---|
| before | 36.9, 36.3, 36.0 | 330, 306, 314 | 10, 10, 11 | 39, 49, 46 |
| `9ef4a86` | 37.7, 35.8, 36.4 | 343, 317, 315 | 14, 10, 12 | **414**, 59, **431** |

The time is the same. **The two long pauses are not explained.** Earlier commits had such pauses in about one run of three, from the [shared disk](pause-tail.md). Here each run of the new code began straight
after one of the old, and the old code's runs followed three minutes with little writing, so the order may be the cause. We did not look at those pauses' steps. The CPU was up to 4% higher in each pair.

**All 17 planted bugs are still caught,** each by at least one check: 14 by the simulator, and the others by the exploration, the kernel's tests and the lab. Not every check was run for every bug,
and the two cases under KVM were not repeated. The lab missed `forget-the-unwritten-frames`, which the simulator caught.
