# The shape of the code

An independent review of f0f4536 found the safety core sound, and the rest hard to change. The limit on a file's
length had been met by cutting files and not classes. The control plane was called `drain/`. No invariant was
asserted in `drain/`, `rack/` or `agent/`. This entry records what we changed, and what we measured and kept.

## Classes

| before | now |
|---|---|
| `Coordinator`, in three files | `Coordinator` (the terms), `DrainApi`, `GuestApi`, `ClusterApi` |
| `Drain`, in three files | `DrainState`, `Replanner`, `Dispatcher`, `Closer`, `progress_of()`, `count_resends()`; `Drain` calls them in order |
| `Leaver` | `GuestProgress` and `RetryPolicy` |
| `Agent`, in three files | `Agent` (the ends of moves) and `GuestReconciler` |
| `move::Clerk`, `move/handover` | `ledger::FencedLedgerClient`, `ledger/handover` |
| `drain/`, `store/` | `control/` and `placement/`; `etcd/` and `etcd/supervisor/` |

- **The three APIs refer to the coordinator, and it does not know them.** If it owned them, each would need the other's header.
- **`DrainState` has public data.** The replanner, the dispatcher and the closer all work on the same table of guests.
  Accessors would have hidden nothing. The counts by stage are private, and only `Replanner` knows whether the plan is stale.
- **Not every flag became a phase.** A plan can become stale while it is being made, so "stale" and "planning" are two facts.
- **The authority is in `ca/`, and not in `cli/`.** Most unit tests need certificates, and would have had to build the whole CLI.
  The daemon no longer contains it.
- **`cli/` and `api/` no longer use `guest/`.** The checks of a QEMU definition are in `definition/`.
- **`vault/` still uses `rack/`.** Its writer and its repair need the rack's live hosts and permissions. But `rack/member.h` no
  longer includes the leader, so a change to admission does not rebuild the vault.

**It cost lines.** We had meant `src/` not to grow, and it grew by about 440 lines (1.3%). They are the headers, includes
and namespaces of the new files, lines that wrap because they now name the object they use, and the assertions. We searched
for unused declarations to make up for that, and found none.

**How we know that behaviour is the same.** The bodies of the functions were moved by a script, and not typed again.
After the split of the classes, the simulator's log was the same, line for line, in 4 of 12 seeds. We looked at three of the
others. They first differ in the order of two events at one instant, or by about a millisecond. That is expected
of another build, since the order of some containers depends on addresses. 200 seeds pass afterwards.

## Ids and assertions

`MoveId` and `InstanceId` are plain enums over `uint64_t`. They convert to the integer that a message holds, but nothing
converts to them by itself. A scoped enum would also have needed a cast at every `set_id()`. The types showed three
places that use an instance's id as its move's id. That is correct, and `move_that_made()` now says so.
Epochs and logs' ids are still integers, as are the ids inside the ledger's rules.

The new assertions cover the counts of a drain's stages, the dispatcher's transitions, reservations, the work queue,
one term at a time, one move for each guest on a host, and the uplink's accounts. None depends on what a peer or the
store says. None has failed in the simulator.

## Our thread pool against Asio's

`bench-own-or-library` gives both pools 8 threads. The table has the range of three runs on a busy 32-core machine, so only
large differences mean anything. CPU is what a job costs beyond its own work.

| callers, length of a job | CPU, ours | CPU, Asio's | median wait, ours | median wait, Asio's |
|---|---|---|---|---|
| 1, 20 µs | 32-64 µs | 30-66 µs | 22-36 µs | 5-44 µs |
| 4, 100 µs | 28-43 µs | 31-59 µs | 29-106 µs | 23-44 µs |
| 32, 5 µs | **8-9 µs** | 19-33 µs | 51-96 µs | **11-24 µs** |
| 32, 100 µs | 20-26 µs | 18-24 µs | 437-458 µs | 396-464 µs |

Ours wakes one thread at a time. With many short jobs it so takes a third of the CPU, and each job waits about 60 µs longer.
Otherwise the two cannot be told apart. **We keep ours**, and speed is the smaller reason. Asio's pool starts all its threads
at once and never ends them. Our pools allow over 100 threads on a large host, and an idle daemon has none of them. Asio's would also
need code around it for the nice values and for slices that yield to other work.

## Our JSON printer against protobuf's

For a list of 10,000 guests, ours takes 45 to 83 ms of CPU, and `MessageToJsonString` 60 to 117 ms. That does not decide it.
Protobuf writes every 64-bit integer as a string, such as `"memory_bytes": "8589934592"`, and has no option against that.
Epochs and byte counts are such integers, and scripts compare and add them. **We keep our 65 lines** for printing.
Parsing is protobuf's already.

## CLI11 and Beast

CPU seconds to compile, with no cache, on a busy machine:

| | before | after |
|---|---|---|
| the CLI's five files of commands, and the parser | 95 | 75 |
| `cli/client.cc`, `etcd/gateway.cc`, `net/https.cc` | 53 | 37 |

Only `command.cc` now makes a `CLI::App`. We expected more from that: each file of commands still takes 11 s. One file for all
options would save more, but would take each option away from the code that uses it. The CLI and the etcd client now share
the code that connects and sends, so the CLI no longer compiles Beast's serializer. They still read replies separately, because one
downloads into a file and the other follows an endless stream.

## An operator's own etcd and authority

Both needed little code: `store.external` only says that the members are not the control hosts, and makes `gangwayd store` refuse
to run. We considered a second set of TLS files for etcd, so that a shared etcd could keep its certificates. But control hosts
watch every key, and whoever can write to etcd can start a guest twice. So the etcd must be Gangway's alone, and it can as well have
a certificate with the role `control`. [store.md](../docs/store.md#using-your-own-etcd) and
[security.md](../docs/certificates.md#using-your-own-authority) give the conditions.
