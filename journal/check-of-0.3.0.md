# The last check of release 0.3.0

Its author wrote none of the product, except the fix of the staging's cap below. The last records ran on the release's source, whose last change is `22862f61`.
Only two labs ran at a time, on two to four cores each. **So most of `make campaigns`, and most of the checker's runs, did not run.**

**In no record was a guest corrupted, run twice or lost, and no flushed write was lost.**

## The last records

They have 21,798 requests, 40 drains, 78 faults and 229 commits.

| record | faults | objections |
|---|---|---|
| `local-disks` 7301, whole, on libvirt 11.3 | losses of power, kills, stops and partitions, some aimed at handovers | none |
| `local-disks` 7304, three rounds, on 9.0 | the same | none |
| `domains` 7302, five rounds, on 9.0 | the same, and dead libvirtds, while owners use `virsh` | three, of one cause |
| `check run 7303 --kind leaders --rounds 2` | aimed at leaders, with emulated guests | none |

**The three objections.** A destination lost power just after a handover, and was confirmed off. The domain had a writable disk, so its source could not start it unasked.
When the destination was back, both had a definition, and `vm list` said to run `gangway vm settle dom-2 --on r02-h02`. The recorder never follows such advice, so it waited in vain twice.
The command was then given by hand, outside the record. One definition was left, and `virsh start` worked. That is an unsettled move, which the guarantees allow. But the domain does stay down until somebody acts, although both hosts are back. No rule was changed.

**The record of local disks is new.** Each guest writes numbered blocks for ever, checks each before it overwrites it, and boots from the highest number on its disk. A changed byte and a disk that was put back were both caught in a trial.
Its owners make no edits: libvirt does not sync them, and losses of power undid three in a trial in which nothing moved.

## The verdicts

| promise | in the last records |
|---|---|
| 1. Byte for byte | held. Its open scripts stand |
| 2. One outcome, one place | held |
| 3. Always runnable | held, once after `vm settle` |
| 4. Committed is saved | held for losses of single hosts. No blackout, and no lost store |
| 5. At most once | held: no resend in 10 calm drains, and resends after faults were counted. Chunks were judged only without faults |
| 6. Under the cap | held. Its open scripts stand |
| local disks, Q1 to Q6 | held in 92 moves. Not tried: a host that is lost for good, a restored store, holes |

By the numbers of [the list](../tests/checker/PROMISE-LIST.md), `promises judge` says:

| verdict | promises |
|---|---|
| held | A8 A9 A12 B1 C11 D3 D6 E1 E4 E6 E7 E11 F8 F12 H8 H10 J3 J10 J11 J12 K4 K5 M4 M7 Q1 to Q6 |
| broken by those three objections | A4 A6 B4 B5 H3 K1. B4 has open scripts too |
| an open script breaks it, and no rule objected | A1 A2 A10 B2 C2 C3 C10 E5 E10 E16 H1 H2 H4 H5 H9 I2 I5 L2 M6 |
| not exercised | all others. They include A3, A5 and A7, which count only with records of emulated guests that were not made |

## Earlier runs

| what | programs | result |
|---|---|---|
| the 13 scripts of the reviews of 0.2.0 that need no cloud | `a9a14a4e` | all pass on libvirt 11.3, and 12 on 9.0. That of the large heap is meant for 11.3 |
| 65 of the 166 slow scripts | `a9a14a4e` to `aef0cc64` | three failed: see below |
| 40 of the 265 other slow tests | `a9a14a4e` to `e1785207`; 22 of running disks on the latter | pass |
| 16 of the 236 cases of `all-faults`, on both libvirts | `a9a14a4e` to `aef0cc64` | pass |
| one of the 14 cases of `kvm`, with 8 moves | `a9a14a4e` | no page differed |
| `services`, with Ceph and DPDK | the release | pass |
| one of the 20 cases of `failover` | the release | passes, with a stall of 0.3 s: see below |
| 8,000 new seeds, of 16 workloads of the simulator | 6,600 on `a9a14a4e`, the rest up to `e1785207` | pass |
| `local-disks` 5101, `domains` 5201, `stagings` 5203; `upset-domains` 6101 and `holders` 6102 in part | `a9a14a4e` to `e1785207` | no objection |
| `hosts` 5202 | `78b8b0fb` | two objections: see below |

- **A bug, now fixed:** [the last pages of a silent staging passed its cap](bugs/last-pages-of-a-silent-staging-pass-its-cap.md). The lab's script was not run again after the fix.
- **A stale script.** `count_is_called_exact_after_two_daemons_die` found no resend to count, since a page cache now outlasts its daemon. It now ends the cache's holder too, and passes.
- `grown_store_alone_passes_the_cap` failed because its lab's folder was deleted by mistake while it ran. It then passed.
- **`hosts` 5202.** After a blackout, emulated guests' replicas went to a rack with a control host, which needs a higher cap than the drain had. The drain was paused, its event named that cap, and the recorder did not raise it. The event wrongly blames the store's growth.
- **`domains` 5201.** A lost `virsh migrate` left its incoming QEMU, and owners kept migrating domains back. So one drain ran for 339 s, rightly not safe, and the later rounds moved nothing. Owners now rest after a minute.
- **`failover`.** Its run without a fault had 8 aborts and a pause of 513 ms, and the other 4 and 570 ms, under a limit of 300 ms. The one abort that was read was for a late pause. Its 24 writing domains had four cores on a busy machine, but that was not shown to be the cause.

## Not run

`backports` as a whole, `full-racks`, `stalls`, `idle`, `newer-etcd`, `year`, and Nova's campaigns. The checker's runs of the store, intruders, operators, fleets, sites, rolls and definitions.
The records allow pauses of 5 s for domains, so they say nothing of the default limit.
