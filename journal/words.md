# The field's words

## The problem

An independent review of `f0f4536` counted about 180 words that we had coined or given a new sense, against a glossary of 11.
`ls src/dedup` gave *stock, supply, catalogue, gathering, tally*. An operator who saw "astray" or "called off a pause" could not
look it up. Worse, some words had several meanings: "copy" was a guest's process, a replica of an image and `memcpy`.

We had chosen short, everyday words in the belief that they were easy. For a reader whose first language is not English they
are the hardest kind. A dictionary gives the wrong sense, and a web search finds nothing. "Semaphore" is a rarer word than "gate", but it can be looked up.

## What we did

The rule is now: coin a word only for a new idea, and give each word one meaning. What remains of our own is in the
[glossary](../docs/architecture.md#glossary). The names that operators see changed once, and are in the [changelog](../CHANGELOG.md).

Other work was changing the same files, so the renaming was a script and not an edit. It split each file into code, comments and strings, and applied
rules to each kind by folder. It could be run again on a newer tree, and on branches that had not been merged yet. Planted bugs were applied,
renamed on both sides, and turned into patches again.

A compiler checks a renamed identifier, but not a renamed string. So we listed every changed string, and every test string that
had stopped matching a message. That found three mistakes, none of which would have failed to compile:

- `"pulse"` is the etcd key of the coordinator's heartbeat. It keeps its name, as all keys do.
- The checker makes random seeds from the text of its faults, so renaming `"slowed"` there would have changed what it tests.
- The web page looks up an element by the id `trouble`, which was also the name of a JSON field.

That search was not enough. The tests then failed in places where a protobuf field was named inside a longer string (its text format), or as a
Python keyword argument. Only running them found those.

The cost is about 300 more lines in `src/`, since the new names and comments are longer.

## What we kept, and why

| word | the alternative | why it stays |
|---|---|---|
| `copies`, `log.arrivals` | `replicas`, `audit_log` | They are configuration keys. A daemon that refuses its file after an upgrade costs more than the better word gains |
| places | targets | In migration, a target is the destination. The prose now says "racks and hosts" |
| the store | etcd | It is in a command, a systemd unit and a configuration table, and it is one row of the glossary |
| image | checkpoint | `vm export-image` is a fixed name. A disk's image is always called a "disk image" |
| mover | guest | It is local to `placement/`, where it is the index of a guest that must move |
| scan | dirty-log sync | It is the kernel's word: `PAGEMAP_SCAN` |
| `leads`, `challenges`, `silences`, `offices`, `pulse` | | They are etcd keys, and appear only as strings |

## Reading older entries

Older entries of this journal keep the words and file names of their day.

| then | now |
|---|---|
| **moves** | |
| copy (of a guest), `Copy` | instance, `LocalGuest` |
| `Guest`, `Instance`, `Tracker` | `Vmm`, `VmmProcess`, `DirtyLog` |
| `Sender`, `Receiver`, `Pause` | `SourceMove`, `DestinationMove`, `Switchover` |
| `Offers`, `Gathering`, parcel | `PageSender`, `OfferResolver`, page codec |
| convergence | `PrecopyPolicy` |
| clerk, insist, settle (a move) | `FencedLedgerClient`, `retry_until_answered`, `await_outcome` |
| verdict, judge | `RunDecision`, `may_run` |
| blame, account | abort cause, statistics (`MoveStats`) |
| seal, sealed | `Finalize`, the root has been sent |
| call off | cancel a switchover |
| slow down, hold back | throttle |
| quiet moment | quiet stop |
| stretch, blank | chunk, zero chunk |
| provide, fault in | populate, prefault |
| **pages** | |
| name, namer, circle | fingerprint, fingerprinter, dedup domain |
| `page::Table` | `DigestTable` |
| outline | block signature |
| supply, stock, catalogue, neighbours | `DedupSession`, `LocalPageStore`, `LogIndex`, `RackPeers` |
| share (of the index), collect | shard, rebuild a shard (`ListShards`) |
| bring, disappointment | pull, `HolderMiss` |
| loan, lend | reference to a resident page |
| crossing, landed | core transfer, `PullAck` |
| departures, arrivals | `SentLog`, `ReceiveAuditLog` |
| tally, recall, witness | count resends, merge the sources' logs, confirm |
| disturbed | saw a failure |
| **the vault** | |
| copy (of an image), keeper, twin | replica, holder, peer |
| curator, duties | `VaultReconciler`, `HostAssignments` |
| mend, mender | repair, `RepairingReader` |
| astray, from afar, short of copies | off-rack, from another rack, under-replicated |
| draft, receipts, milestone | `ImageBuilder`, `DurabilityCallbacks`, `Watermark` |
| **control** | |
| `src/drain/`, upkeep, chores | `src/control/`, controllers, `WorkQueue` |
| office, tenure, understudy | `Reconciler`, `LeaderTerm`, standby |
| lead, contest, challenge | rack leader, election, takeover notice |
| pulse, stumble | heartbeat, slow heartbeat |
| leaver, trial, strike | `GuestProgress`, solo retry, solo failure |
| wishes, direct, poke, hail | `RackSpec`, `SyncRack`, request to reconcile, `Ping` |
| away, silent | unreachable |
| rivals, booking | `OtherDrains`, reservation |
| tidy, steer | garbage-collect records, update a drain |
| stranded, trouble | failed, last error |
| debt | outstanding grants |
| **infrastructure** | |
| `src/store/`, keeper, revival, founding | `src/etcd/`, supervisor, quorum recovery, bootstrap |
| `ledger::Replica`, folder | `WatchCache`, key prefix |
| `ledger::Attempt`, turnstile, circumstances, parties | `OptimisticUpdate`, `LifoLimiter`, `RequestContext`, `hosts_named_by` |
| `Gate`, `Pass`, `Signal`, `Group`, `Crew` | `Semaphore`, `Permit`, `CondVar`, `TaskGroup`, `Workers` |
| `attempt()`, `Table` (of TOML) | `try_await()`, `ConfigTable` |
| lend, lull | offload, `on_peer_quiet` |
| patience, rest, beat | timeout, delay, interval |
| `kMost`, `kLongest`, `kLargest`; `kFewest`, `kLeast`, `kShortest` | `kMax`; `kMin` |
| **the lab and the tests** | |
| street, standing, census, diary | guest network, persistent, final check, event log |
| keeper, striker, holds, collation | reaper, `FaultInjector`, breakpoints, merge |
| witness (inside QEMU), story, `outside/` | probe, workload, `fakes/` |
| `Trouble`, `HardCases`, `Crowd` | `Faults`, `ChangingPages`, `ConcurrentMoves` |
| `tests/unit/` with etcd, QEMU or a cluster | `tests/integration/` |
