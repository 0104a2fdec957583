# Suspicions that proved harmless

Reviews listed these "by reading". One that was a bug has a file in [bugs/](bugs/README.md) instead.

## Restarts and records

- **A daemon that dies between attaching to a rebooted domain and holding it leaves it paused.** `Domain::attach` writes the hold before the file by which a later daemon adopts the process.
  Without that file the record is still BOOTING, and the next daemon attaches again.
- **A failed restart undefines a definition that its host had before.** A restart boots a transient domain, and touches definitions only once that has started
  (`test_failed_restarts_touch_no_definition_and_wait_for_a_newer_one`).
- **A renamed domain keeps two records, and is restarted twice.** Its host gives up the record whose instance it no longer has (`test_a_renamed_domain_loses_its_old_record_although_it_has_been_taken_up_again`).
- **With `restart_domains = false`, a destination that loses power before it has defined a domain gives up its record, and the source has undefined it.** The source keeps its definition until
  the arrival is reported, which follows the definition. A record that is given up before that takes back the source's leftover (`TheSourceKeepsItsCopyAndItsDefinitionUntilThen`).
- **A long `virsh migrate` of a lost domain that was started by hand is taken for [an abandoned one](bugs/abandoned-incoming-copy-keeps-a-domain-down.md).** It is, after 10 s, if the daemon of the host where it was started is silent, since that would else have taken it up.
  In a trial the migration failed, with the event `destroyed`. The guest ran on at its source, no host started another, and it was taken up when the daemon returned. One that ended just then [was not harmless](bugs/finishing-migration-is-killed-as-abandoned.md).
- **The empty QEMU of a broken `virsh migrate` keeps a drain from ending safe, with "libvirt on HOST runs the domain", although that is listed elsewhere.** The answer is right. That host cannot tell a broken migration from a slow one,
  which may bring the guest at any moment, and `virsh list` there shows the domain too. operations.md says what to do. This is by reading.
- **`vm delete` of over 30 guests fails after it has deleted some.** It checks every name first. `image prune` [did not](bugs/refused-prune-has-pruned-some-images.md).

## The coordinator's answers

- **A drain's summary could outgrow a record of the store.** No longer. Refusals take 768 KiB at most, and the names of inactive domains about 180 KiB. Forecasts and slow hosts are
  bounded at 128 and 256 entries. That is under 1 MiB, against etcd's 1.5 MiB.
- **`GangwayGuestsRefused` misses the earlier of two overlapping drains.** No longer: a drain that ended after the latest began has metrics too (`api/metrics.cc`).
- **`vm delete` and `image prune` fail after their first batch.** No longer for bad input: both judge every name before they change any. A guest that changes between two batches can
  still fail the rest. The events then name what was done, and the command is safe to repeat.
- **A repeated `gangway vm delete` exits with 2.** That is meant. "One that is gone already is no error" is the API's promise, and holds, so the command's own retries are safe. The command first checks
  its names, since a mistyped one would be reported as deleted while the guest runs on. It then changes nothing, and names the guest (`test_hosts_cordons_groups_and_a_racks_own_cap`).
- **If a source's daemon dies while it moves a suspended domain, the outage is reported as the move's pause.** It is: 10.1 s in a trial. That is meant. A pause is the time for which Gangway holds a guest, and its user cannot resume the domain in that time.
  Every move of a suspended domain reports one. Only the report and the alert depend on that figure, and the domain stayed suspended at its source.
- **A replaced control host publishes its settings while its successor rejoins.** It does, as a trial showed, since etcd lists the successor without a name until that has started. No answer becomes wrong. That member has no vote yet, so a drain that would take another was refused.
  Afterwards only the successor writes the record. If it does not, the record names the old address, so the member [may stand in any rack](bugs/replaced-control-host-hides-its-successors-rack.md) (`AMemberWhoseRecordIsAnotherMachinesMayBeInAnyRack`).
- Three others were real: [a drain that never began](bugs/questions-about-lost-domains-stall-a-drain.md), [the web page](bugs/web-page-hides-trouble.md), and
  [a member with a DNS name](bugs/member-with-a-dns-name-is-called-safe.md).
## The handover

- **A guest's own slow disk lengthens the quiet stop and the pause, and nothing can cancel that.** That is so, and nothing outside QEMU can change it. QEMU stops the processors, and then waits for the guest's I/O
  in the only thread that could start them again or answer its monitor. `virsh suspend` and `virsh migrate` wait alike. No data is at risk, the pause is reported whole, and guarantees.md lists it. This is by reading.
- **An edit of a domain that has only just arrived is replaced, if that host already had a definition of it.** Until the daemon defines the domain there, `virsh edit` shows that host's older definition, so the edit is not of the guest's own.
  Keeping it would undo every change since the domain last left. It is copied before it is replaced, and a `redefined` event names the copy. This is by reading.
- **A domain that a restarted destination cannot resume stays `arriving` if its memory differs from the root.** It may have run there, so its source's copy must not. Both are kept, and the resume is repeated until the obstacle has gone
  (`test_a_domain_that_may_have_run_waits_at_its_destination_until_it_can_resume`).

## Moves of domains

- **A deleted ISO freezes a domain's saved definition, or keeps it from being taken up.** A volume that cannot be looked up is an obstacle, and the XML is published all the same, as for [a stopped pool](bugs/stopped-pool-freezes-the-saved-definition.md).
  A path that has gone while QEMU has it open is [refused](bugs/replaced-image-is-swapped-in.md).
- **A disk on `localhost`, or of vhost-user, is swapped for the destination's.** Both are obstacles (`Description.NamesADiskThatItsOwnHostServes`).
- **The source's cached writes of a `cache=unsafe` disk later overwrite the guest's, and a `shareable` disk is cached on two hosts.** [Both are refused](bugs/cache-unsafe-loses-writes-in-a-move.md), so neither is moved.
- **A domain that an I/O error has paused arrives as if its user had suspended it.** It lost no write, but [the list and the alert were wrong](bugs/disk-error-becomes-a-suspension.md). It is now refused.
- **A snapshot that is made in a move is left behind.** libvirt's Begin refuses a domain that has one, and none can be made in the job that follows. For other obstacles, such as checkpoints that are too large, the source looks before it sends the root (`test_late_changes_of_a_definition_are_neither_lost_nor_falsely_confirmed`).
- **A full SPICE channel, or a `unix` channel that is connected at the destination, is "repaired" and hangs.** Nothing is repaired after the load any more. A page that loading changes aborts the move, whatever has changed it,
  and the source's search for a waiting buffer covers every kind of channel but `unix`. Neither kind was run.
- **A DIMM that is exchanged for a shared one is still taken for anonymous, and the background hasher takes pages in swap for zeros.** Each sweep asks the kernel afresh what is private and anonymous, and the hasher has no rule of its own
  ([one](bugs/exchanged-dimm-arrives-as-zeros.md), [the other](bugs/swapped-out-pages-arrive-as-zeros.md)).
- **A tenant at both ends of a channel can cause a "broken promise" on purpose.** The source's check [leaves out what tracking reports](bugs/harmless-write-is-a-broken-promise.md), and a channel's writes are tracked.
- **The check after the handover is left out after a full read, so a device's write to the paused guest goes unseen.** It is made after every pause.
- **Another process writes to shared memory at the destination.** Such memory is read in full before the load, and again after it if the process has a second way in. A later write would reach the running guest just as well, with no move.
  The same holds for a bit that flips after its check. [guarantees.md](../docs/guarantees.md#1-byte-for-byte) names both.
- Two others were real: [a snapshot of a pool's volume](bugs/backing-volume-keeps-a-domain-in-place.md), and [a list of links that an earlier move has left](bugs/earlier-source-removes-a-later-moves-link.md).

## A host that has been taken over

- **`<nvram template='/dev/urandom'>` is copied until the disk is full.** A template under `/dev/` is refused (`is_known` in `guest/libvirt/definition/access.cc`).
- **After a CDATA section in `<nvram>`, root removes a path that was never checked.** The check and the removal both take all of the element's text.
- **Long refusals make a drain's summary too large for the store.** Their number and their bytes are both bounded (`control/drain/progress.cc`).
- **The control units can dump the vault's keys.** All three units have `LimitCORE=0`.
- One other was real: [a mark with a huge revision](bugs/hostile-mark-outranks-honest-ones.md).

## The store and the vault

- **A member that has rejoined from a snapshot has a log that the supervisors misread.** It does not: such members restart the store after a blackout, and one starts it alone with its last write (`MembersThatRejoinedFromASnapshotRestartTheStore`).
- **A hung disk under etcd's leader stops the store.** With that disk frozen, another member was elected, a drain ended in 3 s, and `gangway status` named the member. It served again after the thaw.
- **A slow leader hands over after 3.2 s, not 2.** That was seen through `gangway status`, whose own reads wait for the slow disk. A follower, asked directly, knew the new leader after 1.7 to 1.9 s in four tries of four.
- **A new store is made when every disk is empty.** Nothing is then left to protect on those disks. Hosts dispute that store, no log is deleted for it, and the real disks are kept when they return
  (`test_an_empty_store_costs_no_image_and_hosts_return_to_the_real_one`, `KeepsTheRealDisksThatReturnOneByOneToAStoreFoundedByAccident`).
- **The vault's 10 s for a hung disk include the wait for a thread.** A call waits only while 32 others are with the same disk, so the disk is 10 s behind either way. The verdict aborts moves and adds replicas, but deletes nothing.
  The same time, wait included, doubles the limit once that call has finished.
- **A load shrinks its pages after any timeout, also a silent member's, and keeps them small.** In a trial, one silent member of three caused no timeout, and with two the load failed before its first page. Neither shrank the pages, so that takes a majority that is lost in the middle of a load.
  It costs only time, and only once. On a busy machine, 50,000 records took 3 to 4 s in full pages, 5 s after one such timeout, and 16 to 17 s after two. The next load had full pages again.
- **A host withdraws a whole replica for a moment if it finds damage in another log while it checks that one.** It does, since it counts losses for the whole disk, and vouches for nothing that it has not checked since. The record then has it in `wanted`.
  So it keeps its frames, restores still ask it, and it counts as a replica that is on its way: the coordinator asks for another only if it is overdue, or if that host has no room. The next check fetches nothing (`DamageElsewhereCostsAWholeReplicaOnlyASecondCheck`; the rest is by reading).
- **Only editing the store clears a broken promise, and a hostile host can report one.** It makes pauses read more, never less, and `--max-pause` still holds. The record names the host, and operations.md says when to remove it.

## The dry run

- **Its brief migration job disturbs others.** 130 dry runs went beside backups, dumps, suspensions and a real drain. None of those failed, no move was aborted, and no dry run refused falsely.
  A `virsh suspend` in that very moment holds, but libvirt gives it the reason `migration`, so `vm list` says `paused` and not `suspended`.

## Not yet tried

These come from the last testers and developers, by reading or from one sighting. None has been reproduced, and none has a test.

- A drain compares two sums for its progress, so one guest's return could hide another's departure, and it would give up early.
- `put_if_vacant` takes a failed read for proof that the frame in its way has gone, and a listing skips the whole length of a damaged frame. Either needs a hostile holder that offers frames which overlap.
- Two members that both died while rejoining, and are both replaced at other addresses, are refused with a message.
- In one random load a `virsh suspend` was lost, and was not traced. It may be [the known one](bugs/suspend-in-the-pause-is-lost.md), or [one that is fixed](bugs/suspend-after-the-quiet-stop-is-undone.md).
- A dry run during a drain once listed a move from a host to itself.
- A hostile host that is told to boot a transient domain might publish another definition of it. Its first host would check that once, but keep its note that the domain is its own, and trust the definition from then on.
- A daemon that is killed between writing libvirt's hook and sending libvirtd its SIGHUP may leave the hook inactive until libvirtd restarts.
- A transient domain's mark may be 3 s late while an earlier look waits for the store.
- A torn line in `issued.txt` may hide all later certificates from `certs revoke`. A `revoked.pem` that fails to load once may not be read again until it changes.
- After a restore the events' numbers go back, so a follower may miss the new ones.
- A post-copy `virsh migrate --dname` that takes over 5 s may raise `doubled`. One of 20 s has since been tried, on libvirt 9.0, and raised nothing: an arriving copy is not listed.
