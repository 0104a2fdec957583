# Missing answers

Many bugs had one cause: silence was taken for "no". So every place in `src/` that catches or ignores an error, supplies a default, parses a record or opens a
file without throwing was listed, about 400 lines, and so was every use of a table of the store. Those whose result decides something are below, in groups.
The rest only log, try again, or pass the error on. **Fixed** marks what this search changed; each has a file in [bugs/](bugs/README.md).

The simulator checks the result from outside (`tests/sim/answers.cc`). Its `--unreadable` damages every kind of record at random, and found four of these bugs.

## "Safe to switch off"

`drain`, `drains watch`, `report`, `list` and `cancel`, the API and the web page all show `Drain.safe_to_switch_off`. Only `final_progress()` gives that to a client, from
`why_not_safe()` (`control/safety/safety.cc`), on evidence that was gathered for that request. What the closer stores can only turn a yes into a no. With no evidence, as for the metrics,
a place with a libvirt or a control host is not safe. The page takes a "safe" back when it gets no answer.

## A host or a program that does not answer

| who is silent | where | what is assumed | why that is safe |
|---|---|---|---|
| a host, about its guests | `requests/guest_state.cc` | the last state, with the note that it is silent | it is listed as silent, and nothing is started |
| a host, to the ledger alone | `agent/standstills.cc` | **fixed:** it tells its leader what stands still | `vm list` says `paused`, `stopped` or `unknown` |
| libvirtd, to its agent | `domains/watcher.cc`, `standstills.cc` | no record changes; **fixed:** its domains are `unknown` | a failed list is never an empty one |
| a host's libvirt, about "safe" | `libvirt_hosts.cc`, `safety.cc` | not safe, unless it is proven off just now | |
| the same, before a restart | `domain_search.cc`, `restart_gate.cc` | it may run the domain | the restart waits, and names it |
| the same, about needs or obstacles | `libvirt_hosts.cc`, `check_needs.cc`, `replanner.cc` | unknown: it is not chosen; **fixed:** a first plan waits 20 s at most | a move checks again |
| a host, about open logs | `open_logs.cc` | it is needed, until it has been lost for 10 s | its rack already does without its pages |
| a host, before a prune | `roll_call.cc` | its guests may be down | their images stay |
| a host, about its progress | `watchdog.cc`, `uncommitted_moves.cc` | no progress | the drain gives up as not safe; a check is reported as `SKIPPED` |
| a holder of an image | `image_replicas.cc`, `repairing_reader.cc`, `api/image.cc` | lost only if dialling fails too; an unasked holder is not a damaged one | a replica is added, and no image is given up |
| a rack's leader | `rack_links.cc`, `resend_counter.cc` | its hosts are unreachable after 5 s; its resends are uncounted | that proves no loss; the report names the rack |
| a source, about what it sent | `dedup/resend_count.cc` | it is left out of the merge | the arrivals are also known to two hosts of the rack |
| a host, in a survey or to `doctor` | `rack/leader.cc`, `doctor/checkup.cc` | the plan does without it; a finding | only the plan's quality suffers |
| the power probe | `fencing.cc` | unknown, which is not off | |
| a member or a control daemon | `store_quorum.cc` | it is down; **fixed:** a DNS name may be any IP address of its rack, and one boot id is one machine | it is not counted on |
| the store, to a coordinator | `coordinator.cc`, `leader_term.cc`, `api/metrics.cc` | it may have been replaced; a write may yet happen | it answers nothing but an `unconfirmed` status, and keeps the room |
| the ledger, after the root | `fenced_client.cc` | undecided, also if the record is missing or older | the guest stays paused, and is listed so |
| a dedup server, a holder of a page, a mirror | `transfer/`, `replication/writer.cc` | a miss; the next mirror | pages are checked by digest, and a commit names only synced hosts |
| QEMU, as it is resumed | `libvirt/domain.cc` | it may have run | the source's copy is not used again |
| libvirtd, as a copy is ended | `libvirt/domain.cc`, `keeper.cc` | the copy is still there | it is tried again; only a copy that owns no disk is killed |
| QEMU's events, at a cancel | `migration/attempt.cc` | **fixed:** the domain is as its watch last saw it | a suspend is repeated when libvirtd is back. One in the last 50 ms, or after QEMU may stop the guest itself, is not seen |

## A record that is missing or unreadable

No transaction can depend on an unreadable record (`watch_cache.h`), and `status` names it. So only code that acts on absence matters.

| record | if it is missing | if it is unreadable |
|---|---|---|
| guest | its host leaves it running or paused, as unmanaged | it is left alone. Hosts that it may name keep their logs, and are not safe. **Fixed:** it counts for its group by its last version, or else for every group, and its drain is `INCOMPLETE` |
| saved domain | as if unreadable | a boot elsewhere fails, and is tried again. **Fixed:** an arrival waits for it |
| host | it has no room, and proves no loss | no host is safe, and no domain leaves its host. **Fixed:** commands name it, its guests are `unknown`, and its repair is noticed |
| place | no cordon, no cap | cordoned, at the lowest cap. **Fixed:** for the choice of mirrors too |
| group | no rules | its guests stay. **Fixed:** `group delete` fails |
| drain | hosts keep its logs, unless it is known to be retired | its moves are aborted, and its cordons stay. **Fixed:** no older drain passes for the latest |
| move | its outcome is in the guest's record | **fixed:** the report says that its counts may lack it. "Safe" and the result go by the guests' records alone |
| dispute | none | no host is safe. **Fixed:** it stands, and restarts wait |
| power | no proof | no proof, and none can be written |
| settings | that host has not started yet | **fixed:** nothing is relaxed, and its host writes it again. A coordinator that never saw it restarts no domain, and removes no surplus replica |
| coordinator, heartbeat, silent racks | an election | **fixed:** written again |
| a rack's leader | an election | the rack has no leader, and its hosts are silent |
| leftover, notices | the definition is kept | the call fails, and is repeated |
| clock | images seem new | the same, so none is pruned by age |
| event, broken promise | | left out of lists. **Fixed:** the next event gets the next number |
| history | the store is new, and hosts dispute it | nothing is answered. Its era's key counts by its revision, so another tool's write to that also stops all writes |

## A file that is missing or unreadable

| file | where | what is assumed | why that is safe |
|---|---|---|---|
| notes of an arrival | `arrival_note.cc`, `domains/notes.cc` | **fixed:** only a missing one is none | any other failure is an error, and is tried again |
| the list of disks' owners; the list of mounts | `owners.cc`, `storage.cc` | **fixed:** the same | shared storage never passes for local |
| a domain's note | `domains/notes.cc` | it belongs to no guest | the definition is kept, without autostart |
| its stamp | the same | others have changed the definition | it is kept |
| libvirt's own files | `kept.cc`, `host.cc`, `unmanaged_libvirt.cc` | no stamp; a job is open; it may be any domain | a copy is kept before any change; it is not taken up yet; nothing is restarted |
| an instance's definition | `local_guests.cc` | it never started, and its folder goes | it is written first, at once, on a tmpfs. A process without a folder is found before any restart |
| the store's mark, the epochs | `mark_file.cc`, `fenced_client.cc` | none, as on a new disk | such a host is given no orders while others may dispute the store |
| a hook's pending call | `move_hooks.cc` | it waits for the next start | a paused domain must not wait for it |
| the vault's folder, a frame, a manifest | `vault.cc`, `repairing_reader.cc`, `vault_gc.cc` | the disk has failed; fetch it; the whole log is needed | nothing is deleted |
| a member's history, seal or log | `etcd/supervisor/` | see [store.md](../docs/store.md) | it rejoins, and does not vote |
| `/proc` of a guest | `evidence.cc`, `process.cc`, `obstacles.cc` | doubt; alive; disks may be inactive | all memory is read; nothing is restarted; the move is refused |
| a guest's memory | `guest_pages.cc` | a miss, or the instance has died | pages are checked by digest, or the move is aborted |
| a disk's path | `needs.cc`, `open_disks.cc`, `same_disks.cc` | a dry run may pass it | the move itself compares the open files, and fails |
| the machine's ids | `daemon/guest_host.cc` | any machine of that name is the same | **only if** both files are missing; one that still answers is refused all the same |

## What an unreadable record holds up

[strict-tables.md](strict-tables.md) has the records of rolls, drains, places and moves.

If it is a guest's record, that guest runs on, but it is not moved, restarted or deleted. Other guests move as usual.
The hosts that the record may name keep all their images, and are not called safe to switch off. Those are the hosts of
its last readable version, or all hosts if the coordinator has restarted since. An unreadable record of a host keeps all
hosts from being called safe. A drain that such a record concerns ends as `INCOMPLETE`. An unreadable dispute holds up every restart.
A guest's record that the coordinator has never read may be of any group. So guests of groups that have rules are not moved, and those that need separate hosts are not put on a new one.
While it has never read the settings of a silent control host, no surplus replica is removed. A drain's report says how many unreadable moves its counts may lack.
The records of the coordinator's election and of a control host's settings are simply written again.

A damaged key can hide a record, and no checksum shows that. So a control daemon loads the records from two members that agree. If only two answer, and they differ, it waits for a third, and logs `no two members of the store have the same records`.
If a page of records does not come within 20 s, as behind a slow link, it tries again with smaller pages.
