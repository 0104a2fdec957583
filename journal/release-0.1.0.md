# Every change of release 0.1.0

This is the list as it was released. Much of it is about restarting domains, which [has since been removed](move-file.md).
[The changelog](../CHANGELOG.md) has the steps that still hold.

## New

- With `guests.libvirt_uri`, Gangway takes up and drains the domains that libvirt runs ([libvirt.md](../docs/libvirt.md)). New with it are `gangway vm label`,
  `[hooks]`, `restart_domains`, the state `found`, and a drain's `inactive_domains`. The daemon installs a hook in `/etc/libvirt/hooks/qemu.d`.
- A host accepts from other hosts only domains that use ordinary devices and files on a network file system. Block devices, Ceph and other paths need `guests.allow` ([libvirt.md](../docs/libvirt.md#what-a-domain-may-use)).
- A domain whose backing file is the disk of a stopped template on its destination's own storage needs that exact path in `guests.allow`. So does a disk or a kernel among the distribution's firmware.
  A domain is refused if another of that host has its file of firmware variables.
- `gangway doctor` checks every host for what a drain needs. With `--trial` it moves a test domain there and back ([doctor.md](../docs/doctor.md)).
- A drain notices hosts whose link, disk or cores are slow, and gives their work to others. The progress line, the report, the web page and the metric `gangway_host_slow` name them.
- Guests go to another host of the rack if their destination would finish late, even in the middle of a move. Reports list such an attempt with the
  new outcome `REDIRECTED`, which is no abort. `moves.redirected` and the metric `gangway_drain_redirects_total` count them.
- `gangway uncordon RACK` names the hosts of that rack that stay cordoned by their own names. With `--json` and in the API they are `still_cordoned`.
- A mistyped command is answered with the nearest real one.
- A pause reads only the pages that could have changed, where the kernel proves that. `--verify full` always reads all memory.
  Pauses that read all memory take turns on a host.
- KVM guests get that short pause too. Their writes are tracked only while they move, which reaches into QEMU's process; `guests.track_writes = false` forbids it ([tracking.md](../docs/tracking.md)).
- A guest resumes before its image is synced. Its move is reported committed only afterwards.
- Vaults are encrypted.
- Hosts refuse a store that is empty, older or another cluster's. `gangway store accept` overrides that.
- Pages are compressed against similar pages of the same guest or tenant, and the dry run's bytes and time count on that. `--cpu` limits the cores that a drain uses on each host.
- A group can have its own `--max-pause`. A guest that cannot meet its limit is named by the dry run.
- Gangway can use an etcd and a certificate authority that you already have.

## Behaviour that has changed

- A `request_id` whose drain is no longer kept is refused with 409. It used to start a drain whose images could not be read.
- `gangway certs init` refuses a folder that has `control-ca.key` or `issued.txt`.
- `after_move` is told `stopped` for a domain that stops during its move. A move keeps the comments in a domain's `metadata`.
- After a write to the store has had no answer, the next list of events costs one write, and fails if the store refuses that.
- After the upgrade, let each host run with the real store once before you restore a backup. It then completes the notes of its domains.
- If a host ran on without reporting and then lost its system disk, the domains that it had described wait for `gangway vm reboot`.
- A domain's record has 8 more bytes, which say when it was taken up. Domains that come and go no longer keep a stalled drain from giving up.
- A domain that is lost before its host has guarded it waits for that host, even if it has no autostart.
- With libvirt before 10.0, a move no longer stalls for 20 s now and then with "libvirtd did not answer". Its library could leave a request unsent, so the daemon now follows a slow call with small requests.
- The dry run, the doctor and `--deadline` have a source and its planned destination read all of a base image or medium of which each has its own copy. That adds up to 10 s.
  If the reading takes longer, the dry run exits with 3 and the doctor names a problem: repeat them later. A file on shared storage is not read.
  A pool's volume is compared like a file, and a copy that cannot be read is named as an obstacle.
- A finished drain's figures of pauses and slowdown follow its list of moves, so a pause that is told late fires `GangwayPauseTooLong`. The metrics then have the pauses of that older drain.
- A restore goes on if its host's disk begins to hang while a log is listed. A listing's errors and hangs now count as the disk's.
- A request to start a drain is answered with 503 if anything was uncordoned or cancelled while it waited. `gangway` sends it again.
- A domain whose backing file is a pool's volume, as after a snapshot, needs no entry `disk/backingStore[volume]` in `guests.allow`. A restart elsewhere needs that very volume.
- A source locks byte 3 of each image that it has given a link, so that an earlier source does not remove that link. It opens each such image twice more, outside the pause.
- At `store accept`, one host's mark alone no longer outranks another's. If only one host has seen the last change of the set of hosts, `--no-hosts-missing` may be needed.
- More bad input is refused: a number of cores, a deadline or an age that is not finite, and an address such as `10.0.0.300` in `certs issue`.
  A flag's value must be `true`, `false`, `yes`, `no`, `on`, `off`, `1` or `0`. `certs issue` and `certs revoke` change nothing if any name is bad.
- `--timeout` starts again, once, when a reply breaks off. So a long export is tried again, and one that cannot succeed takes longer to fail.
- `GangwayGuestsDown` also fires for a guest that goes back and forth between `stopped` and `booting`. Install `alerts.yml` again.
- The fixes make a drain of many small domains about half as long again ([the figures](cost-of-the-fixes.md)).
- `gangway drain` no longer says now and then that a source "is still tidying up" when its drain has just finished as safe.
- A drain is not safe once one of its hosts has been forgotten. Revoking an administrator cuts off that administrator's exports.
- A domain is restarted elsewhere even if its base image has grown, or if a CD that is not in its definition has gone.
- A control host publishes its settings only if the store's member of its name is not on another machine. A member whose settings are another machine's may stand in any rack.
- Reports count a pause in which the source's daemon died. New are a move's `known_pause_us` and `outlasting_pause_us`, and `moves.without_stats`. Each pause writes one more small file in `run_dir`.
- The dry run and the doctor name a silent host with libvirt that has no guest, unless it is known to be off. They run the power probe for it.
- `gangway store accept` makes each earlier `confirm-off` lapse. Guests that may have moved since the backup wait for hosts that it does not know, and for newer definitions.
- A host that has been renamed keeps its replicas while the store has them under its old name. It notes its names in `data_dir/names`.
- A domain's record may have 24 KiB, where it had 8. One with still more files is listed, but is not moved.
- `certs revoke --superseded` keeps both the latest `host` and the latest `control` certificate of a name. The authority's folder has the new file `roles.txt`. For certificates of earlier releases it has no role, so rotate both the first time.
- A member of the store whose control daemon has never run may stand in any rack, as one without `rack` may. The dry run refuses a guest that cannot be restarted just now.
- `gangway` refuses an empty argument, except for `--group` and `--tenant`.
- A drain of a rack no longer joins an open drain of that rack's hosts. A command that joins a drain is held to its `--deadline` at that drain's cap.
- A destination defines an arrived domain only once a snapshot that is under way there has ended, and the move waits for that. A checkpoint that was made there meanwhile is kept.
- A lost domain with `cache='unsafe'` is restarted on another host. One with snapshots is too, on `gangway vm reboot`; its former host keeps their records with the copy of its definition.
- A move starts again if a disk is resized in it. A destination syncs a domain's firmware variables before the handover, and its TPM's state in the pause.
- After `store accept`, no place is safe to switch off until the store has the hosts that the lost one had. `status`, `doctor` and a dry run show that wait, and `--no-hosts-missing` ends it. A domain that the backup has as `booting` is searched for before it is started.
- A write that timed out no longer undoes a later request. A request may wait for the store's answer to an earlier one.
- Several control hosts can be replaced at other addresses at once. If `--abandon` names a majority and their successors have other addresses, one member starts alone after about 20 s: the old machines must be off.
- A supervisor that is run by hand uses the service's `RUNTIME_DIRECTORY`, which is noted in `store/run-dir`.
- etcd refuses the certificates in all lists of `revoked.pem`, and not only in the first. It reads them through the link `store/revoked.pem`, also on a full disk. With several lists, a revocation takes a second longer, and a connection that is made just as it takes effect may have to be made again.
- The API allows 128 handshakes from one address and 2,048 in all, where it allowed 64 in all.
- A control host takes the place of a member at another address only once the others' supervisors have its address in `store.members`.
- `host forget` keeps the host's cordon. `gangwayd leave` gives back a domain that its host was only to start.
- `gangway` exits with 1 if it cannot write its result. The history of an unknown drain is 404.
- A control host and a host for guests that have one boot id count as one machine for "safe to switch off", whatever their addresses.
- While the store has a record that the coordinator has never been able to read, groups with rules or restarts of domains may wait ([store.md](../docs/store.md)). `moves.unreadable` counts the moves that a drain's other counts may lack.
- From a move's pause until its source's copy has ended, the source has each disk file that libvirt would give to root mounted read-only onto itself ([libvirt.md](../docs/libvirt.md#the-owners-of-its-disks)). That adds a mount for each such disk to the pause.
- QEMU itself refuses to resume the source's copy of a domain from the end of its pause, also while `gangwayd` is down ([libvirt.md](../docs/libvirt.md#the-sources-paused-copy)).
  That adds two commands of QEMU's monitor to each pause, and libvirt calls a domain tainted if its move is then aborted. A host whose security policy refuses those commands cannot move its domains.
- A domain that Gangway has paused is resumed even if `run_dir` was emptied while the daemon was down. For that, the daemon keeps a small file for each such domain in `/run/libvirt/gangway`.
- A destination that has lost `run_dir` in a handover gives the domain back if it never ran, and boots it if that is not known. It leaves a domain suspended that you have resumed and suspended while its daemon was down.
  For that, each pause writes one more file in `/run/libvirt/gangway`, and reads how long QEMU's processors have run.
- A daemon removes the mount that a killed one left half made on a disk's file. When it takes up a domain that you have started, it removes the hard link that a lost source left beside its disk, and waits up to 5 s for that.
- A command that would change the source's copy of a domain after its handover waits and fails, also while `gangwayd` is down ([libvirt.md](../docs/libvirt.md#the-sources-paused-copy)). libvirtd 9.0 no longer crashes if the daemon dies as it releases that copy.
  For that, each pause starts one small process, which outlives the daemon. `gangwayd.service` now has `KillMode=process`, and a unit of your own needs it too. A hook that is running is still killed with the daemon, by a shell that watches it.
- A hook has its own session, all of which is killed at the timeout or with the daemon. So a step under `timeout` no longer outlives it. A timeout is reported up to 2 s later.
- If you migrate a domain on before its destination has defined it, its source keeps the definition under its guard, until the domain stops or is defined where it runs. Meanwhile it cannot go back there. The move is listed as aborted.
- A source that has lost `run_dir` in a move still removes its mounts and its links, and ends the spare copy of a guest that has since stopped. For that, a move writes two more small files in `/run/libvirt/gangway`.
- A `virsh suspend` late in a move stands even if libvirtd dies or is stopped just after it. The daemon then asks QEMU's monitor itself, which can lengthen that abort by 2 s.
- A daemon that restarts in a domain's quiet stop resumes it without the store. If libvirtd hangs just then, its start waits 20 s for each such domain.
- An emulated guest's move commits only once its destination's daemon has said that it runs, or it is known to be lost there. So a drain waits for that daemon if it dies just then, and the pause is reported whole.
- `gangway drains report` has a column `STORE`, and `stats.pause.store_us` with `--json`: how long each pause waited for the store.
- The store's supervisors compare checksums, and no longer read each other's databases.
- For 3.25 s after a rack's leader has changed, its uplink runs at half the cap. A long request to the ledger leaves slowly: at 8 kB a second while its rack has no leader. Drains at a full rack's lowest cap are faster.
- An off-rack replica avoids the racks that its drain names with `--to`.
- A cap that a rack cannot keep is refused, with the lowest that it can: 2 Mbps for up to 11 hosts, 4 Mbps for 32, and 8 Mbps more for each control host in it ([cap.md](../docs/cap.md#the-reserve)).
  More of a low cap is kept in reserve: 3.3 Mbps in a rack of 32 hosts, where it was 1. While a rack has no leader, each host's calls to the ledger keep to 12 kB a second.
- A control host that stands in a rack counts against that rack's cap, and exports wait for it. That rack keeps 4 Mbps or 5% of its cap in reserve, and a low cap there limits how many moves the whole cluster begins in a second.
- The dry run, the doctor and a drain's plan foresee a disk that another domain of the destination has, a base image with other content, a qcow2 data file that is not shared, and a CPU that the next boot would lack.
  For that, each host lists its domains when it is asked, and reads 5 MiB of each version of a base image. The dry run also names an unread `pty` channel, and what libvirt refuses to migrate, for which it begins a job for a moment.
- A guest keeps its own image if that is replaced or deleted in the pause of its move. In a move's last rounds each written image has a hard link, `.gangway-UUID-INODE`, in its directory
  ([libvirt.md](../docs/libvirt.md#an-image-that-is-replaced-in-a-move)). The pause opens each image twice more. A qcow2 image that neither root nor its owner can read is refused.
- A source undefines a domain whose definition was edited after the move's pause, so that no waiting command succeeds there. The `kept` event names the copy of that definition.
- `vm list`, `status` and the metric `gangway_guests` have the new states `suspended`, `paused` and `unknown`, for guests that were called `running` although they stood still
  or nobody could tell ([recovery.md](../docs/recovery.md#what-vm-list-says)). A script that waits for a suspended domain to be `running` must change. `note` gives the reason.
  `GangwayGuestsDown` also fires for `paused`, and `GangwayGuestsUnknown` is new. Each host makes one more call to libvirtd, twice a second.
- A control host with a DNS name counts as being any host of its rack that has an IP address, and the other way round. Give both in the same way, or such a host cannot be drained while another member is down.
- While a drain's record is unreadable, `drains report` and the like need a drain's id. A drain that an unreadable record concerns ends as `INCOMPLETE`.
- A host makes the empty file `.gangway/HOST` beside its domains' files on a network file system. Other hosts give those domains no file in a directory without it, unless `guests.allow` has it, or it is only read and the host has seen it.
- Firmware variables and TPM state that a departed domain has left on a host are moved to `/var/lib/libvirt/gangway/left`, or on another disk to `.gangway-left` beside them, when a domain with its name or UUID arrives. Nothing deletes them there.
  If Gangway does not know their file system to be local, that domain is refused until you remove them.
- An off-rack replica no longer brings a rack a cap that is too low for it, which slowed every drain. The copy's other end keeps the cap.
- Each host has [a share](exact-rules.md#a-hosts-share) of the calls to the ledger, of its neighbours' vaults (unless the drain has sent it a guest) and of its own rack's grants. One host has 16 changes under way at a control host, where it could have 32.
  A host with 15% of a second's bytes on their way to hosts that hang waits for those.
- A host tells its rack's leader of files and samples only if the coordinator has signed the question, which adds 8 bytes for each host. A broken promise counts only from the source of an ordered move.
- A daemon that starts while one of its guests' records is unreadable acts on that record once it has been mended.
- A daemon that is over its `daemon_memory` refuses a host that has flooded it, and leaves its rack if the memory is still in use once that host's calls have ended.
- A move between racks sends 4 more bytes for each page that is not zero, 0.1% of the guest's memory, so that two hostile hosts cannot get a third's pages.
- A domain that arrives loses its autostart, with the event `kept`, if its next boot would take more memory than its new host has left.
- The store starts by itself after a blackout in which a member was being given its vote.
- The dry run and the doctor name each domain whose host has a `before_move` hook that cannot be run.
- The supervisors clear the store's alarm `NOSPACE` by themselves, by dropping its history.
- Restores and the rebuilding of replicas go before a drain, on uplinks and on vault disks. The drain is slower meanwhile: it keeps an eighth of an uplink, and less of a slow disk.
  Under a low cap a lost emulated guest is restored inside the rack that is being drained. `gangway vm list` says what a restore waits for.
- Racks that send into the same rack share its uplink at most 3 to 1, and none can block the others.
- A cancelled drain ends only when the pages that were on their way have arrived. It says so, and its cap can still be raised. A stream of pages may stand still for 60 s on a crowded link before its move fails.
- A drain's report counts the pages of small RAM blocks, as `pages.with_device_state`. Its text also shows `lost_in_flight` and `lacked_bases`.
- The power probe is run for every live host when a coordinator starts, and every minute. One that calls a live host off gets the event `probe`, and is not believed about that host until it says "on".
- The domains of a host that had power after its daemon was last heard are not started elsewhere. They wait for that host, or for `gangway vm reboot`. That includes a host that hung, and was switched off
  more than 10 s later. Nor is a domain started elsewhere on a disk that has a newer overlay; the search for one adds up to 2 s for each disk to such a restart.
- A host that cannot publish a change of a domain writes an empty file `.gangway-changed-*` beside its disks. No other host boots the domain until that has been removed.
- The empty QEMU that a broken `virsh migrate` has left on its destination is destroyed if the domain is lost with its own host, so that the domain is restarted.
  It is ended by a signal, so that a migration which finishes just then cannot lose its guest. libvirt logs it as crashed.
- libvirt's hook notes a stop or a migration even if the daemon has died in a move, and a start even if the daemon has yet to report the stop before it.
- Each boot puts libvirt's hook back if it has gone, by `/usr/lib/tmpfiles.d/gangway.conf`. To be rid of the hook, delete `/etc/libvirt/gangway/hook.sh` too.
  It also installs a second hook, `gangway-spare`, from `/var/lib/gangway-guard`, where each guarded domain has a second file. To start such a domain by hand, remove both of its files. That costs one more synced file for each arrival.
- A domain that ran on a host until it went down, and that the store does not know, is listed and started there when the host returns: after `gangway store accept`, or if no daemon had seen it yet.
  libvirt's hook syncs one file for that when others start a domain. One that `virsh migrate` has taken away is `stopped` until a host reports it, or all have answered.
  That holds on the destination of an aborted move too. It does not hold for a domain that `gangway vm delete` has given up on that host.
- `gangway host forget` is refused while the host has a domain that no manager owns. `gangway vm delete` gives up the record of a silent host's domain.
- `after_move` waits for the domain's arrival. A start that has failed leaves the domain guarded against `virsh start`.
- The power probe's "off" does not count while the host's address answers. Finding that out delays a restart by 0.2 s.
- The power probe is run for every live host when a coordinator starts, and every minute. One that calls a live host off gets the event `probe`, and is not believed about that host until it says "on".
- After `gangway store accept`, no emulated guest is restarted until each host that was silent then has checked in, or is known to be off.
- An emulated guest whose name the store has given to another is left running, as unmanaged. A host with an `after_move` hook can be drained although its `data_dir` has died.
- An aborted move, a restart that fails or a QEMU that dies on arrival no longer makes libvirt delete a domain's TPM. A domain whose TPM's state is on shared storage is refused
  by drains. A transient domain that Gangway has moved or restarted leaves its TPM's state on its host when it stops.
- A drain's cap also holds in the racks between which it has an off-rack replica copied, and in a rack that was renamed.
- A move compares the disks and backing files that both QEMUs have open. A host's own copy of a base image is read in full at its first move, and needs `guests.allow`.
  A domain is refused if its image was replaced under it, or if its own host serves its disk. A restart elsewhere needs a base image with the original's time of change. The protocol version is 6.
- A move compares the disks and backing files that both QEMUs have open. A host's own copy of a base image is read in full at its first move and after any change of it, and needs `guests.allow`.
  A domain is refused if its image was replaced under it, also by another of its images, or if its own host serves its disk. A restart elsewhere needs a base image with the original's time of change. The protocol version is 6.
- A destination must have what a domain's next boot needs. One hung mount no longer stops the moves of domains that do not use it.
- Pausing or cancelling a drain no longer sends pages twice. Its traffic goes on, under the cap, until the pages that were on their way have arrived.
  A retry after a destination has hung waits 20 s, and not 3.
- A congested link no longer aborts moves. A destination waits 10 s, and not 2, for a silent source whose kernel still answers.
- A host that is over its `daemon_memory` for 3 s, or whose certificate has expired, leaves its rack, and is listed as unreachable. Its log says why.
- A host that has the only copy of another open drain's pages is not safe to switch off.
- A source's check is skipped after 90 s without work, and never while it advances. The image of a deleted guest is dropped without waiting for its host.
- A lost guest is `stopped` as soon as there is proof, and `vm list` says what it waits for. The proof and `host confirm-off` are kept in the store.
  The power probe is believed only if it also says "on" for another host, so it is run twice as often. `gangway doctor` tries it on every live host.
- A domain is restarted only after every host has been asked whether it runs it, which takes up to 5 s if a libvirtd hangs. **While a host with libvirt is silent
  and not known to be off, no domain is restarted away from its own host.** After a mere reboot a domain starts only on its own host. `gangway vm reboot` overrides both.
- A start that fails is tried again without end, so such a guest is `stopped` and no longer `failed`. No restart goes to a cordoned host but the guest's own.
  New are the events `not_started` and `doubled`, and the alerts `GangwayGuestRunsTwice` and `GangwayGuestsSlowToStart`.
- While a lost guest is being restored across an uplink, a paused drain's lower cap does not hold there.
- Another machine cannot take the name of a host that has guests until that one is proven off. A new board or `/etc/machine-id` counts as another machine.
- `gangwayd` puts libvirt's hook back if it is removed, and has libvirtd reload. Removing the package first runs `gangwayd leave`. `gangway host forget` is new, and is refused while a domain of that host waits for a restart.
- A restart on another host also waits for hosts that run libvirt without `libvirt_uri`, unless that is `"none"`.
- A host keeps a copy of each definition that it undefines or replaces, in `/var/lib/libvirt/gangway`, and never deletes a managed save. Each move of a domain therefore logs one more event.
  The new kinds are `undefined`, `redefined`, `kept` and `destroyed`, and such events have `by_host` ([libvirt.md](../docs/libvirt.md#what-gangway-keeps)). Checkpoints follow a domain.
- After a loss of power, a domain waits for its own host if its firmware variables or its TPM are not on shared storage, or if its host could not publish a change. It used to boot elsewhere with the wrong state.
- `gangway image prune NAME` refuses a guest that is not known to run. `--older-than` leaves out time in which no control host ran, and counts the age of existing images from this upgrade.
- While the control hosts differ in `copies` or `restart_domains`, the safest value counts, and `status` has `differing_settings`.
- A move waits while a `virsh reboot` is pending, and starts again if its guest panics, shuts down, sleeps or gives up a device in its last rounds. The dry run and `gangway doctor`
  name each domain that its host would refuse. A domain with virtio-mem needs one more pass of QEMU's before its pause. The daemon now needs `libvirt-qemu.so`, which comes with `libvirt.so`.
- A command that has waited for a domain's move now fails at the source. The source also removes its own copy of the TPM's state, as `virsh migrate --undefinesource` does, and keeps a copy in `/var/lib/libvirt/gangway`.
- A domain whose host goes down before its daemon has been upgraded waits for that host, or for `gangway vm reboot`.
- With QEMU older than 10, a suspended domain with a disk is tainted (`custom-monitor`) by a move. In return it can be resized, and moved again, without having run.
- A throttle ends by itself if its daemon is stopped, and while its move can send nothing. A guest whose process cannot be adopted is unmanaged, and no longer keeps its daemon from starting.
- A domain that has moved has `<seclabel model='dac' relabel='no'/>` on its disk files in its live XML, so that the end of a move's spare copy cannot take them from the guest.
  When it stops, they stay with QEMU's user ([libvirt.md](../docs/libvirt.md#the-owners-of-its-disks)). While the source's libvirtd hangs, its paused copy is no longer killed.
- A domain's memory and device state are one snapshot. QEMU now saves its devices after the memory has been sent, and not meanwhile, so a pause is as long as both together.
- A move is aborted if loading the device state changes memory, with the new cause `DEVICE_WROTE`, and `moves.devices_wrote` counts those. After six the guest is refused.
  It used to arrive with a dead channel. What QEMU writes to the source's spare copy is no longer a broken promise.
- Memory that is shared or backed by a file is always read, and so allocated, at both ends of a move. Its swapped-out pages could arrive as zeros.
- A domain's move commits only once its destination has reported that it runs and is defined there, which costs one more transaction. If that report is late, `vm list` has the new state `arriving`,
  and the reported pause includes the wait. A domain that its destination could not run goes back to its source. A destination whose daemon or libvirtd dies at the handover now costs a second attempt.
- A drain refuses a domain that writes to a disk with `cache='unsafe'`, or to a `shareable` disk through its host's cache.
- Every "safe to switch off" asks the hosts' libvirts, the store's voters and the control daemons afresh. A drained host that no longer answers is safe only if it is known to be off,
  so without a power probe `drains watch` exits with 3 once you have switched it off. A host that runs libvirt without `libvirt_uri` is asked too, unless that is `"none"`.
- **Give each control host its `rack`.** Until then they may all be in any rack, so only hosts can be drained, and no whole rack.
- A `drain` that would join an open one is refused if it asks for a stricter limit. Otherwise it cordons its own names.
- `host list` and `rack list` need the store, and `gangway_coordinator` is 0 without it. `status` calls a member healthy only if it serves a read, and can take 3 s.
- A change that may have been delayed past another one gets 503, and must be sent again. Paths with `//` get 404.
- `GangwayPauseTooLong` goes by the new `gangway_drain_pauses_over_limit_total`, which knows the groups' limits. Install `alerts.yml` again.
- `vm create` says when a guest is not on the host that it named, and logs no reboot if that host was off. `vm label` succeeds only once the record shows the labels. `group set` waits until older orders are withdrawn.
- The package is for hosts that run libvirt. It no longer has `gangway-guest`, its user, or `run-gangway.mount`.
  The key `guests.user` is gone: emulated guests are for the lab, and run as the daemon's user.
- Gangway no longer starts QEMU itself. The `qemu` table of `vm create`, `guests.qemu_program` and `gangway vm console` are gone.
  **Before you upgrade, delete such guests and define them in libvirt.** Use `virsh console`.
- A move inside a rack takes no page from other guests, since its source could read them that way. It sends more inside the rack (129 MB instead of 70 in `demo`), and nothing more across the core.
- An image shares stored pages only within its tenant, so a vault holds a common page once for each tenant (4% more in `demo`, with three).
- Each host has a bounded share of the store's writes, and a rack that no drain is emptying gets at most 35% of another's busy uplink ([security.md](exact-rules.md#a-hosts-share)).
- A restart on another host checks the files that a domain's images name. A base image on a local disk needs `guests.allow`. `gangway doctor` warns of a QEMU that is not confined.
- A host refuses an arriving domain if it has defined that UUID for itself, if the domain would write to another domain's disk, or if its XML has an unknown attribute.
  **A site that defines each domain on several hosts must add `"replace-definitions"` to `guests.allow`** ([libvirt.md](../docs/libvirt.md#what-a-domain-may-use)).
- Guests' memory is no longer in `run_dir`. A guest that an earlier release started cannot be adopted: delete it before upgrading.
- A drain's `worst_slowdown` is now the largest share of any five seconds. It used to be the hardest throttle of any moment.
- A guest whose pause must read all memory needs a limit of about 1.5 times that read. The dry run gives the reason and the time.
- Large guests that write fast may move at the same time. A throttle is harder and shorter where rounds are short.
- A control host whose disk is slow hands the store's lead to another.
- `shared_bases` in a report no longer counts a guest's own pages.
- Hosts' calls to the ledger count against the cap, so it holds in racks that are full of guests.
- An unreadable record in the store no longer stops the control hosts. `gangway status` names it ([store.md](../docs/store.md#a-record-that-cannot-be-read)).
- "Safe to switch off" is worked out each time that it is said. `gangway drains report` exits with 3 if the places are not safe now.
- "Safe to switch off" needs the store to keep its majority, counting out members that are down or were drained earlier.
- A drain gives up after 2 minutes without progress, whatever the cause, and `stalled_on` says what it waited for. It used to wait for ever
  for an unreachable source. A dry run lists such `obstacles`, and then exits with 3.
- `image prune --older-than` goes by a time in the image's own record.
- `group set` changes only the rules that it names, through the new `PATCH /v1/groups/NAME`. It used to erase the others.
- `POST /v1/cordons` needs `cordoned`. Without it, it used to uncordon.
- `POST /v1/images/prune` needs `guests`, `older_than_seconds` or `all`. An empty request used to delete every image.
- An image that can never be restored is erased when its drain ends.
- Gangway runs only etcd 3.4 as its own store.
- No guest is restarted in the first 8 s after the coordinator's daemon has started or found a store, so that hosts can dispute a backup. A site comes back from a blackout up to 8 s later.
- With five control hosts, one that dies while its member rejoins holds the others up for 20 s, and no longer until it is replaced.
- A host with an `after_move` hook can be drained while its `data_dir` hangs. Its first moves wait 10 s.
- A host checks each frame that it serves for another's repair, and all its images if that is damaged.
- `gangway` gives up a control host that has lost power, or has been unreachable for 20 s, and asks the next. `doctor` used to wait 15 minutes for it, and `vm export-image` two.
- A host whose vault disk returns errors, or hangs for 10 s, says so: `gangway host list`, `gangway_host_disk_failed` and the alert `GangwayDiskFailed`. Moves to it abort,
  and its replicas are made again elsewhere ([vault.md](../lab/emulated-guests.md#maintenance)). Each host now writes and syncs a few bytes every 20 s.
- Each record in the store has a checksum of 6 bytes. Older records are read as before. A member with a damaged database is replaced. For that, each supervisor reads
  all members' databases every 10 minutes ([store.md](../docs/store.md#a-record-that-cannot-be-read)).
- A control daemon loads the records from two members of the store, one of which is its own. With one member down and another damaged, a daemon that starts waits for the third. Behind a slow link it falls back to smaller pages, which costs 20 or 40 s.
- A host's mark counts the losses of the store, so an older mark never ends the wait for missing hosts. If a store is lost during that wait, the next needs `gangway store accept --no-hosts-missing`. So does one whose hosts bring marks of different losses or restores that leave in doubt which hosts are missing.
- `gangway drains set-cap` refuses to lower the cap below what a rack can keep that only sends or gets a replica.
- The dry run asks about every disk that a domain writes, however many it has, and no longer counts the images of moving guests twice.
- The store can be [backed up and restored](../docs/store.md#backup-and-restore). A member that rejoins keeps its old log until it has caught up, so it needs 128 MB and
  the size of its database free. Each member rejoins once after this upgrade, so all control hosts must be up for it. Members that were restored from different backups do not start.
- A member of the store whose etcd keeps dying is passed over, unless its log is the longest and its database looks whole. The store then waits for it, or for `--abandon`.
- A domain with autostart is guarded from before it has a record, at the cost of two syncs. So one that you have deleted does not start when its host returns.
- A domain that was stopped, and started again while libvirt's hook was missing, no longer counts as stopped after a loss of power.
- A transient domain that is made anew on a host that is cut off gets a mark beside its old disks, so it is not booted from its older XML. After a loss of power it may stay down until you remove that mark.
  So does a domain that was changed and started again while that host's daemon was down, once the daemon is back. For that, `run_dir` has one more small file for each domain.
- A host restarts its own transient domains whatever `guests.allow` says, if this release has taken them up. One that another host has sent never counts as its own, even if it is taken up anew. A domain whose TPM or firmware variables were on its source's own disk is never booted there again after a handover; it waits for its destination.
- A domain is not started elsewhere on an overlay whose backing file was written after it, as after a `blockcommit --pivot` that the store has not heard of. So a restart can also wait if a host is lost during a commit.
- A pull backup's scratch file, or a committed overlay, no longer keeps a domain from being restarted elsewhere. For that, each pull backup causes three writes to the store, or one every 5 s while it copies only zeros.
  A snapshot that reuses such a file, or lies above it, still does. A scratch file is known by its first data, so a restart waits if the host is lost within 5 s of their being written, or if they come after 64 MiB of zeros. The host reads those zeros every 5 s.
- A daemon that returns after dying in a move leaves alone what was done meanwhile: a block job, a snapshot, a restore, or newer firmware variables.
- A host whose system disk has gone back in time boots a domain from the store's definition, if that is newer. Each change of a definition costs one more synced file.
  That holds after a second loss of power too.
- A host tells the store before it boots a definition that it has not published, so no other host boots the older one. It refuses its own definition if that lacks a snapshot or a commit which it had marked;
  a pull backup on a host that had a mark can look the same. A daemon that restarts on a host that is cut off marks the disks that the store knows.
- Two domains that run with one UUID under two names get the event `doubled` and its alert, even if their hosts were only cloned from one image.
- `image prune` asks the hosts which guests they run, so it prunes nothing of a host until that and its rack's leader have been upgraded. `GET /v1/events` may wait up to 5 s for events that are being written. `--report` refuses a file whose name begins with `--`.
- A host defines a domain that arrives, or restarts another host's, only if `/etc/libvirt` has 64 KiB to spare. If libvirt has forgotten a running domain, the log asks for a restart of libvirtd.
- A host that restores a guest on a full disk no longer counts as holding a replica of which it has some frames only in memory.
- The process that throttles a domain has real-time priority 1.
- A domain that an error of its disk has paused is refused until it is resumed, and such an error aborts its move. A finished drain stays in the metrics for at least 5 minutes.
- `POST /v1/drains` and `POST /v1/images/prune` take a `request_id`, by which a repeat gets the first request's answer. A command that joins a drain always gives a `cordon` event. An older coordinator refuses that field, so the new `gangway` cannot drain or prune until the control hosts have been upgraded.
- No other host restarts a domain whose backing file is a pool's block volume. After a blackout the store waits until every control host has the same address for the first member.
