# Exact rules that the manual leaves out

The manual of 0.3.0 says what an operator sees and does. These thresholds and mechanisms were cut from it, and held when they were cut.
[documents.md](documents.md#a-manual-for-operators) says why.

## Grants

- A granted byte counts until one second after TCP has acknowledged it. So the cap holds no matter when the byte really crossed. A drain's cap likewise outlasts it by a second.
- `set-cap` returns once the racks' leaders have the lower cap. For a silent rack it waits until that has been given up on, by when its leader grants no more than any cap allows. (`rack/cap_lease.h`)
- A fast sender asks ahead, so that a long path does not slow it, and returns what it has not used within 150 ms. Above 17 Gbps it asks for many frames at once. (`rack/pacer.h`)
- So bytes that wait in a socket waste the cap. On a full uplink, a move takes grants only as fast as its path delivers.
- Deliveries are reported with the next ask, and with their times. So a late report costs the uplink nothing. (`rack/grant_account.h`)
- Grants cover packet headers (66 bytes, or 86 with IPv6), handshakes, surveys, and calls to the ledger beyond [a host's share](../docs/cap.md#the-reserve).
- Retransmissions and acknowledgements are read from the kernel, and charged afterwards. Bytes that are 100 ms overdue will probably be sent again, so they are charged again in advance.
- Paused guests go first, then restores and new replicas, then later rounds, then first rounds. Restores and replicas leave moves an eighth of the uplink, or half during later rounds. An open drain's cap limits them too, so raising it speeds them.
- No rack gets over three times as much as another that waits, except for a paused guest's first 300 ms. [A host's share](#a-hosts-share) has the other shares.

**A grant expires** after `failure_timeout` and 2 s more, unless both leaders renew it. The sender then closes that connection, which discards the bytes.
A move's connection is **held back** instead, and so is one whose [peer is silent](../docs/recovery.md#silence). The kernel then sends only two packets a second, which are charged in advance.
The sender returns its grants, and gets new ones for the bytes in its socket before it lets them go. (`net/message_writer.h`)
A frozen daemon can do neither. So the leaders leave room for a silent sender's bytes for 30 times `failure_timeout` more, by when their receiver has closed it.

## When a rack's leader changes

The successor of a failed leader grants nothing for 1.35 s, by when the old one no longer can. A leader whose cores or link are slow resigns, and its successor waits for 0.15 s.
Either wait is up to 0.35 s longer if senders may hold many grants.

Bytes that the old leader granted may still wait in a socket. So the store has a limit for each sender, about twice what it holds for pages and calls, and the successor leaves room for those limits. (`rack/holds.h`)
Each sender then declares what it really holds, which frees the rest a second later. Room stays only for a sender that is silent: for 65 s by default, and usually 1 to 4% of the cap.
If that record is missing, unreadable, from a backup or of an earlier release, the room is half of the cap.

## The reserve

A part of each rack's cap is never granted. It is for what cannot wait for a leader. (`ledger/rules/reserve.h`, `control/state/reserves.cc`)

| for | kB a second | what keeps it within that |
|---|---|---|
| each host's calls to the ledger | 12 | The host counts them, and keeps a third for handovers, elections and check-ins (`rack/ledger_pacer.h`) |
| the leader's confirmations, orders and pings | 32 | One confirmation is open at a time, and orders take at most 0.5% of the cap |
| its handshakes with the leaders of a drain's other racks | 3 each, up to a quarter of the cap | One connection to each |
| the control hosts in the rack | 500 each, and room to catch up; or 5% of the cap if that is more | See below |

The reserve is at least 0.3% of the cap, and at least 128 kB or a third of the cap, whichever is less.

A rack that only sends or gets a replica is spared a cap that is too low for it, if the other end keeps that cap.

## A control host in a rack

A control host's traffic counts against the cap of the rack in which it stands. (`control/state/own_uplink.cc`)

- Exports, and API replies of over 128 KiB, wait for that rack's grants. Without a leader they leave at 250 kB a second.
- OpenStack's replies are read as grants come. Each of the 16 calls that may be open is at most 32 KiB ahead.
- The store and the ledger's replies cannot wait. Their bytes are read from the kernel every 25 ms, and charged to the leader. The reserve covers that delay.
- That traffic grows with the number of moves. So the whole cluster begins only as many moves a second as fit into half of that rack's grants: 10 for each 16 Mbps.

The rack also keeps room for a control host that **catches up**: twice the store's database, and four times more, up to 16 MiB, for its log. That is at least 3.75 MiB a second,
and double with five control hosts. Members talk through their supervisors, which limit all their traffic to that room, so a larger burst of writes takes longer. (`etcd/catch_up.h`)

The first control host that is put into a rack gets its room, and its limit, within a second of its daemon's start. When the store outgrows a cap, a member that returns needs longer: 28 s for 30 MB under 72 Mbps. (`etcd/room_limit.h`)

## Refusing a guest

A drain refuses a guest only for a reason that it has observed, and names that reason. The guest stays at its source.

| reason | the guest is refused |
|---|---|
| It [cannot move](../docs/libvirt.md#get-a-refused-domain-to-move), it has crashed or suspended itself, or your hook vetoes the move | at once |
| Its host predicts that the pause will not fit, or that it writes far too fast for `--max-slowdown` | after 15 s |
| Its move cannot catch up within `--max-slowdown` | after two attempts, the second alone |
| [Loading its devices changes its memory](../docs/tracking.md#memory-and-devices) | after six attempts |
| The destination cannot resume it, as when its disk is locked | after three moves |
| Late pauses stop a domain in vain | after three. The last waits until both hosts have idle cores, or no other move. A fault or a higher limit clears the count |
| Anything else | After five late pauses, or fifty failures of any kind, it is tried last and alone, with delays of 2, 8 and 30 s. Three such failures in a row refuse it |

Such a last try does not count if a host or leader of either rack came or went, if another move used those racks, or if the store was slow.
An overload that shows none of these signs can get a guest refused.

A pause is predicted if it must read all memory. The host times three reads of up to 512 MiB, and the limit must be 1.5 times the prediction.

A late pause is *cancelled* before it exceeds its limit, and the guest runs again, with [a few exceptions](../docs/guarantees.md#2-one-outcome-one-place). A move of 1 GiB or 3 s then continues, and pauses again later, up to three times. A smaller one aborts.

## Late pauses

If a pause would pass `--max-pause`, Gangway cancels it, and the guest continues on its source. The next attempt differs:

| the pause was late | before its next pause |
|---|---|
| because the guest had written much, or had read much from its disks | The guest is throttled by 90% for a moment, and its reads are allowed to finish. After another late pause, or if it was already throttled, by 99% |
| for another reason, such as a busy host | The move waits for a turn at both hosts. After a second late pause, a guest that writes is throttled too |

These throttles stay within `--max-slowdown` too. The source remembers a guest's late pauses for 15 minutes, unless you raise the limit.

## Giving up

A drain that makes no progress says within 10 s what it waits for. After 2 minutes it gives up, whatever the cause.
It aborts its open moves, and every guest keeps running where it is. The drain ends as not safe, with the event `stalled`, and the cause in `stalled_on`.

- **Progress** is any work that the drain needs, however slow. A move that keeps sending pages is never ended by this rule. Another drain's moves count too, if this drain may be queued behind them.
- **A rack's leader that may be the cause is replaced**, with the event `deposed`. That takes 12 s if the rack keeps changing its leader, or if the leader omits a host that answers. Otherwise it takes 45 s, if a move is ordered from or to that rack. While work is reported it takes 2 minutes without a result, and the time for the guests' memory at a quarter of the cap, or at 20 MB/s if that is less.
- **Failed attempts are not progress.** The waits between them count towards the 2 minutes, and so does the time for which they hang. Only the time in which a guest's first two attempts send pages is left out, so that one fault does not cost a large guest its move.
- **The count starts again** after a handover, a `resume`, or a change of coordinator.
- **Ending** takes a few seconds, or up to 90 s if a rack does not answer. No drain can end while the store has no majority.

[stalls.md](stalls.md) has the reasons.

## Counting resends

A drain counts its resends when it ends. Three hosts know of each page that crossed the core: its source, its receiver, and the receiver's mirror.
So the loss of one host, or of the whole destination rack, hides no resend. The report lists these pages separately:

| field | counts |
|---|---|
| `lost_in_flight` | Pages that were in flight when a host or a link failed. Nobody may know whether they arrived. A link has failed if it carries nothing for [18 times `failure_timeout`](../docs/recovery.md#silence), or no pages for 30 times |
| `lacked_bases` | Pages that were pulled again whole, since what they were compressed against was missing or wrong. That takes a failure, or a chance collision that no guest can force |
| `with_device_state` | Pages of a domain's small RAM blocks that change as QEMU saves its devices, such as a TPM's last reply |
| `pages_off_rack` | Pages that crossed for [off-rack replicas](../lab/emulated-guests.md#where-replicas-go). It leaves out unfinished replicas, and what a daemon had fetched before it died |

**The count may be too low** if a page's source and its receiver both fail, and the mirror has not heard of it yet. It is told within 10 ms. It may also be if a frozen or cut-off receiver returns just as the drain ends, or a rack has forgotten over 50 GiB from one source.
The command and the web page then say "at least". `uncounted_racks` names a rack if a source cannot confirm all that it sent there, and the rack may have forgotten too.
That is so if one of its hosts has been unreachable or has restarted, if pages were lost in flight, or if the coordinator has changed.

## A host's share

Beyond these limits, a host's requests wait or are refused.

| of | it may have |
|---|---|
| its inventory | 4,096 domains, and 8 MiB |
| the store's writes | at each control host, 24 MiB at once and then 32 KiB a second, besides the steps of ordered moves |
| the store's time | at each control host, for each of four kinds of call: 16 under way, and 8,192 at once and then 200 a second. Each 160 KiB of a reply counts as a call |
| a neighbour's vault | in each drain, 1,024 logs, and half of the free space or about five times what its sources have offered, whichever is more. The neighbour's restart resets this |
| its own rack's uplink | 15% of a second's bytes asked for or in flight, or 20% for a paused guest, and as much again for the ledger. Seven eighths of the grants while a neighbour waits |
| bytes that it reports as sent without a grant | a fifth of the cap, each way, or three fifths while a guest is paused. Here and above, a cap under 8 Mbps counts as 8 |
| a destination rack's uplink | for its whole rack: a third of a second's bytes in flight, and three times what another waiting rack gets |
| any other rack's uplink | for its whole rack: a quarter of a second's bytes in flight, and 35% of the cap while another rack wants it |
| the coordinator's questions about domains' needs | two CPU models for a domain, and 256 KiB in each round |
| XML that another host reads | 1 MiB, 20,000 nodes and 256 levels |
| handshakes at a daemon's or the API's port | 128 from one address. The oldest is then ended |
| a daemon's lookups of names | 8 at once |
| a daemon's memory | what `daemon_memory` leaves. It is then disconnected |

## How a revoked member is cut off

etcd checks the revocation list only as it accepts a connection. So each supervisor keeps the certificates that the others have shown it, in `store/shown.pem`.
Any revocation [ends all of etcd's connections](store-trust.md). While a member's latest is revoked, etcd is restarted to trust only the other members' own certificates, and not their authority.
The same holds for a member that has never shown one, if the list has any entry. No record or seat changes, so a new certificate lets the member in again, even if the store has no majority.

## How hosts recognise a wrong store

Each host keeps a *mark* in `data_dir/store-mark`: the latest state of the store that it has seen. It sends the mark with every call, at least every 5 s.
A control host carries out the call only if the store's history includes the mark. An older backup's never does, however far its revision grows. (`ledger/server/lineage.h`)
Otherwise the host disputes the store, and leaves its rack.

A control host's write succeeds only in a store that has reached all that it has seen, so no write hides a backup's age.

A host that was off or wiped cannot tell a wrong store. So the store itself holds back:

| while | it does not |
|---|---|
| supervisors have started it from `snapshot restore`, or two hosts dispute it, and nobody has accepted it | answer any host about its guests, decide a move, restart or shut down a guest, or call anything safe |
| it is on *probation*: for 8 s after a control host has found it, or found it again after 10 s of silence | decide a domain's move, restart or shut down a guest, or call anything safe. A domain that is paused for its handover waits, unless another control host answers |
| one end of a domain's move disputes it | decide that move, or show its verdict |

After all members were down together, their disks may have been put back, and no host may be able to tell. So the supervisors record each such restart.
A rack is then safe only once each of its hosts has answered, or has been confirmed off again with `--stays-off`.

## Damage

Each record has a checksum, and one that fails it is read from another member. A record that protocol 5 or `etcdctl` wrote has none inside, so the control daemons store one for it under `~/checksums`.
A damaged key can still hide a record, so a control daemon loads from two members that agree. The supervisors also compare their databases at each start and every 10 minutes. A member that is damaged, or differs from all others, rejoins.

## A wrong store that is not recognised

- Supervisors recognise only a `snapshot restore`. A copy of all members' directories that is put back, or a restore of your own etcd, shows only by the hosts' marks:
  - It looks right to a host whose mark is older. A live host's saved mark is at most about 6 s old.
  - Such a host follows it, unless two others dispute it within 8 s. That host then disputes the right store until you accept that.
  - With your own etcd, a rack that it shows as safe is believed after 8 s, unless a host of that rack, or two others, have disputed it.
  - Writing to it with other tools, before Gangway starts, hides its age.
- If a script restores the store within 10 s of its loss, a control host that has seen nothing later can decide a move in the moment before the supervisors note the restore.
- A disk that is taken away and put back within one boot may lose its log to a different store. So stop all supervisors first.
- If most disks are rolled back together, and the remaining member was behind, that looks like a loss of power. The store starts from the best log that is left.
- Without its unit's `RUNTIME_DIRECTORY`, a supervisor misses a rollback of its disk's blocks, within one boot, to a time when its member was stopped.

## The page cache

A destination keeps each page that it has pulled across the core in memory (`dedup/page_cache.h`).
The limit is a quarter of `daemon_memory`, plus the part of `memory` that no guest has. So a host needs `memory` and 1.25 times `daemon_memory`.
While libvirt starts a large domain's QEMU, up to 4 GiB of its first pages wait within that limit too.

| when | then |
|---|---|
| the plan would take the cache past 90% of its limit | Its oldest frames *spill* into a log, which is neither synced nor mirrored |
| it is over its limit | Moves to this host wait for the disk, and abort if that is full. A paused guest's pages never wait |
| the host is cordoned | All frames spill, and that log gets a mirror. So the host can be safe while the drain that filled it is open |
| the daemon ends or dies | The next daemon takes the cache over, if it starts within a minute. Otherwise the memory is freed |
| a page is needed while no daemon runs, or the host has lost power | Hosts that fetched the page supply it, if they still have it. Otherwise it crosses again, as a counted resend |

The frames lie in a file of a tmpfs that is mounted nowhere, and their fingerprints in a second file. Neither has a name, and `free` counts them as shared memory.
A process called `gangway-cache` keeps both open, and hands them to the next daemon through a socket in `run_dir/page-caches`, which only root can enter. It ends with the drain. (`dedup/holder_process.h`)
The next daemon hashes each page that it reads. It loses the frames that were on their way to the disk, and the patches of a cache that has begun to spill.

To count resends, the frames' fingerprints also go into a mirrored log, as a *record* every 10 ms. No move waits for that.

## Staged pages

A [staging](../docs/staging.md) is a move's first round, with no second instance (`agent/staging/stagings.h`). The source looks at each page twice, a second or more apart, and offers those that stayed the same.
A shared page crosses once, but is stored on every host that needs it, in a log without a mirror. Its frames have 16 pages, since a read costs a whole frame.
The log also lists each guest's pages. The coordinator asks for those guests after each round, after a daemon's restart, and every 30 s.
The daemon's indexes take about 2% of the staged memory's size. They get 16 MiB, and whatever `daemon_memory` has beyond [its least value](../docs/configuration.md). The rest is kept for the drain.
With the default, a host can stage at least 40 GiB plus half of its `memory`, in distinct pages.

The drain finds staged pages through the rack's index, and hashes each that it uses. A changed page crosses as a delta against its staged version, unless its guest has changed hosts.
One that was lost crosses again, as a counted resend.

A host stops staging at that limit, at `staging_disk`, or when its free space falls to 192 MiB or a quarter of what it has staged. Outdated pages keep their room, since one that came back would cross twice.
A pass also stops once stagings have filled that part of the memory of its source, or of any host in its destination's rack.
Under 64 MiB it erases all staged pages, those of a running drain last.
A host that was away when the staging ended erases them when it returns. Their key is gone by then.

## Returns, groups and definitions

- `uncordon --return` takes each guest to the host that it left in any drain since the cordon. One that has left several of the named places goes to the first.
  One that was only parked there stays where a return or `vm move` has since brought it. For `vm move`, that home must still have been cordoned when the named place was drained.
- Where drains overlap, the lowest `--cpu` holds. Background hashing is outside it. Guests of a lower priority use only the bandwidth that higher ones cannot.
- A move aborts if a member of its separated group is started at its destination, even if the rule is newer than the move. For `--move-definitions`, the rules count shut-off members too.
- `--shut-down` acts only if hosts that are cordoned or outside `--to` refuse the domain too, and forces none off.
- `--move-definitions` on a host without guests is refused while another administrator has its cordon, or a roll holds its rack. A change at the source restarts such a move, or fails after the handover.
  Each domain has the memory to start at its destination, though perhaps not together with others.
- A staging without progress waits 1 s longer for each 20 MB of the guests that it has begun to read. Its pages do not count if their rack is cordoned, or their host is unreachable or has lost any.
- `confirm-off` returns a domain that was arriving on the lost host to its source, if every other libvirt host says that it has none. Its disks must still be named, except for Nova's instances.
- `vm settle` waits up to 10 s for the other end to undefine its copy. One that is interrupted after its decision still ends. With `--accept-state`, a host without a definition sets aside the state that it has, since that may be another domain's.
- A host that has rebooted in a move autostarts that domain once every other host says that it does not run it, or is confirmed off. If it was itself confirmed off or forgotten, they must say that they do not have it at all.
