# Bugs

One file for each bug: how it showed, what caused it, the fix and its test.
A bug is fixed unless it is marked. `tools/bug-index` writes this page.

## A guest resumes with wrong memory (`memory`)

- **Open:** [A source that loses power never makes its check](lost-source-never-makes-its-check.md)
- **Open:** [Memory that changes at the destination after its check goes unnoticed](memory-changes-at-the-destination-after-its-check.md)
- [A card that was unplugged in a move comes back](unplugged-card-comes-back.md)
- [A domain resumes with zeros in place of its swapped-out memory](swapped-out-pages-arrive-as-zeros.md)
- [A guest resumes with memory that is older or newer than its device state](memory-does-not-fit-device-state.md)
- [A guest's channel is dead after a move](repair-hangs-a-channel.md)
- [A harmless write is called a broken promise, and no pause is ever short again](harmless-write-is-a-broken-promise.md)
- [A move commits with a blank TPM](move-commits-with-a-blank-tpm.md)
- [A source that is late never checks its paused copy](late-source-skips-its-check.md)
- [Asking whether an arrival has run sets a KVM guest's clock back](probe-resets-the-kvm-clock.md)
- [Finding the names of RAM blocks fails with "Bad address"](ram-block-names-fail-on-a-shrunk-heap.md)
- [KSM that is started and undone in one move goes unnoticed](ksm-that-is-undone-in-a-move-goes-unnoticed.md)
- [The pages of an exchanged DIMM arrive as zeros](exchanged-dimm-arrives-as-zeros.md)
- [UEFI variables and a TPM's answer are lost in a move](small-ram-blocks-are-never-compared.md)

## The spare copy of a move harms the real one (`arrival`)

- **Open:** [A domain ends shut off if its daemon, libvirtd and QEMU all die after Finish](three-deaths-after-finish.md)
- **Open:** [A failed Prepare gives the running guest's disks to root for a moment](failed-prepare-takes-the-disk-for-a-moment.md)
- **Partly fixed:** [A command succeeds on the source's copy while its daemon is down](command-succeeds-on-the-spare-copy.md)
- Gone with its feature: [A nearly full disk at a destination leaves a guest that nobody can control](full-disk-orphans-an-arrival.md)
- Gone with its feature: [A source keeps a guarded definition that is no longer needed](only-definition-keeps-its-guard.md)
- [A decoder reads a guest's pointer while it is being set](decoder-reads-a-guest-while-it-is-attached.md)
- [A definition that the destination refuses after the handover is lost](definition-refused-after-the-handover-is-lost.md)
- [A destination that cannot label one file gives the running guest's disks to root](failed-prepare-gives-the-guests-disk-to-root.md)
- [A destination whose daemon has restarted cannot send back a domain that will not resume](restarted-destination-cannot-send-a-domain-back.md)
- [A disk with `cache=unsafe` loses its latest writes in a move](cache-unsafe-loses-writes-in-a-move.md)
- [A domain is lost if its destination forgets how far it had arrived](unfinished-arrival-is-lost-with-run-dir.md)
- [A domain is moved to a host that lacks the CPU of its next boot](next-boots-cpu-is-not-checked.md)
- [A domain stays in its quiet stop until the store answers](quiet-stop-outlasts-a-restart-without-the-store.md)
- [A domain that cannot resume at its destination stays paused on both hosts](domain-that-cannot-resume-stays-paused.md)
- [A domain that is migrated on just after it has arrived is left with no definition](arrived-domain-that-is-migrated-on-loses-its-definition.md)
- [A domain whose QEMU dies as it resumes stays off, with no event](domain-that-dies-as-it-resumes-stays-off.md)
- [A failed Prepare leaves a guest's disk to root if the daemon has died](failed-prepare-without-a-daemon-takes-the-disk.md)
- [A latch that libvirtd begins too late stays in a domain that runs on](late-latch-is-left-in-a-running-domain.md)
- [A libvirtd that is killed as it ends a spare copy leaves a disk read-only on its host](killed-libvirtd-leaves-the-hooks-mount.md)
- [A move drops a serial number that is a space](blank-text-is-lost-in-a-move.md)
- [A move drops the comments in a domain's metadata](move-drops-a-definitions-comments.md)
- [A move goes on although its source's copy could be resumed](move-goes-on-without-its-latch.md)
- [A note that cannot be read just now is taken for none](unreadable-note-is-taken-for-none.md)
- [A pause that goes on at the destination is reported as a short one](long-pause-is-reported-as-short.md)
- [A snapshot of the source's copy keeps it paused for ever](snapshot-keeps-the-sources-copy-paused.md)
- [A source's paused copy stays for ever if `run_dir` is emptied](held-copy-is-lost-with-run-dir.md)
- [A spare copy is destroyed, and not confirmed, if libvirtd is slow](spare-copy-is-destroyed-while-its-confirm-is-late.md)
- [After a drain, a domain cannot be started again](next-boot-is-not-checked.md)
- [After a late abort, switches send a guest's traffic to the wrong host](late-abort-misleads-the-switches.md)
- [After its daemon restarts, a source's paused copy can be resumed](sources-paused-copy-can-be-resumed.md)
- [An aborted destination writes into the disk of the running guest](aborted-destination-writes-to-the-live-disk.md)
- [An aborted move deletes the TPM of the running guest](aborted-move-deletes-a-shared-tpm.md)
- [An arrived domain stays paused if its daemon dies in the pause and `run_dir` is emptied](copy-without-a-latch-stays-paused-without-run-dir.md)
- [An edit of a domain that has only just arrived is replaced](edit-of-an-arriving-domain-is-replaced.md)
- [The administrator cannot resume a source's copy whose record is lost](copy-without-a-record-cannot-be-resumed.md)
- [The end of the source's copy gives a qcow2 image's data file to root](spare-copy-gives-a-data-file-to-root.md)
- [The guest's disks go to root if the source's copy dies and no lock is heeded](owners-change-when-no-lock-is-heeded.md)
- [The source's copy is resumed after an administrator has run the arrived one](stale-copy-resumes-after-others-ran-the-arrival.md)
- [The source's copy is resumed after others ran the arrived one, if libvirtd missed its end](stale-copy-resumes-while-libvirtd-is-down.md)
- [The source's paused copy can be resumed while its daemon is down](held-copy-is-resumed-while-its-daemon-is-down.md)
- [The source's whole copy is destroyed for a domain that never ran elsewhere](intact-copy-is-destroyed-for-one-that-never-ran.md)
- [The spare copy of a committed move stays for ever if `run_dir` is emptied](committed-spare-stays-without-run-dir.md)
- [The spare copy of a move takes the disks away from the running guest](spare-copy-takes-the-guests-disks.md)
- [With default ownership, a drain with no fault hangs the source's libvirtd](owners-lock-hangs-the-sources-libvirt.md)
- [libvirtd 9.0 crashes if the daemon dies as it opens a latch](libvirtd-crashes-as-a-latch-opens.md)

## A guest gets another disk (`disks`)

- [A backing chain ends too early, or goes on below a raw file](backing-chain-is-misread.md)
- [A backing file is replaced although another's overlay reaches it through a second layer](base-is-replaced-under-a-distant-overlay.md)
- [A base image that was overwritten passes for a copy of the other host's](overwritten-base-image-keeps-its-old-digest.md)
- [A bind mount hides that a disk is another domain's backing file](bind-mount-hides-a-backing-file.md)
- [A daemon that is killed as it mounts a disk read-only leaves a writable mount](killed-daemon-leaves-a-mount-on-a-disk.md)
- [A destination names the disks of a transient domain that was never handed over](transient-copy-boots-beside-its-owner.md)
- [A disk stays read-only on a host that has lost its `run_dir` in a move](disk-stays-read-only-after-a-lost-run-dir.md)
- [A disk that changes during a move is not checked again](disks-change-after-their-check.md)
- [A disk that is plugged in as a move begins is swapped for another](disk-plugged-in-late-is-swapped.md)
- [A disk that its own host serves is taken for shared](disk-of-a-local-server-is-swapped.md)
- [A drain gives a running guest the file that has replaced its image](replaced-image-is-swapped-in.md)
- [A dry run vouches for a block device that is rewritten after it](dry-run-vouches-for-a-device-that-is-rewritten.md)
- [A flattened disk keeps its deleted base](flattened-disk-keeps-its-deleted-base.md)
- [A flattened disk shows its old base again](flattened-disk-shows-its-old-base-again.md)
- [A guest chooses the file in `vm settle`'s advice](guest-chooses-the-file-of-a-settle.md)
- [A guest gets the image of another Ceph cluster](guest-gets-another-ceph-clusters-image.md)
- [A guest's disks change places if their images have exchanged their names](two-images-exchange-their-names.md)
- [A hidden link keeps the data of a deleted disk](link-keeps-a-deleted-disk.md)
- [A host whose QEMU is another user passes the dry run, and fails in the pause](dry-run-misses-another-user-of-qemu.md)
- [A link gives a running guest an old copy of its disk](link-leads-to-another-disk.md)
- [A mirror, or a namesake of a dm-crypt device, passes for the same storage](mirror-passes-for-the-same-storage.md)
- [A move drops an administrator's relabel='no', and takes a file from its owner](move-drops-an-administrators-label.md)
- [A move hides a flush that has failed](failed-flush-is-hidden-by-a-move.md)
- [A move puts another file at the path of a disk](old-image-is-put-over-a-restored-one.md)
- [A move's hard link stays after a start by hand](link-stays-after-a-start-by-hand.md)
- [A moved domain next boots over another base image or medium](next-boot-reads-other-images.md)
- [A path with `..` or `//` keeps a running domain from moving](path-that-is-not-plain-keeps-a-running-domain.md)
- [A pool of the same name gives a running guest another volume](volume-of-another-pool-is-swapped-in.md)
- [A private folder is open to all at the destination](private-folder-is-open-at-the-destination.md)
- [A qcow2 image's data file is not compared if root cannot read the image](data-file-is-unchecked-under-root-squash.md)
- [A returning disk overwrites its old copy while another program reads it](old-copy-is-overwritten-under-its-reader.md)
- [A rightly named disk keeps its old backing chain](named-disk-keeps-its-old-backing-chain.md)
- [A running guest resumes on a copy that another program has changed](copy-that-is-changed-at-its-destination.md)
- [A settled domain reads another base image](settled-domain-reads-another-base-image.md)
- [A settled domain reads another block device as its base image](settled-domain-reads-another-block-device.md)
- [A shut-off domain arrives on a base image that has changed since it was compared](base-changes-at-the-destination.md)
- [A source whose daemon restarts after the handover never reads its disks again](restarted-source-never-checks-its-disks.md)
- [After a failed sync, a second one passes for proof of the data](second-sync-passes-for-the-first.md)
- [After a move, block copies, Nova's snapshots and reverts fail](moved-domain-keeps-a-label.md)
- [An arrival takes a file of another arrival, or of a neighbour's next boot](two-arrivals-claim-one-file.md)
- [An earlier source removes the link of a later move](earlier-source-removes-a-later-moves-link.md)
- [An image that is replaced late in a move becomes the guest's disk](image-replaced-during-a-move-is-swapped-in.md)
- [An older definition vouches for a stale local disk](older-definition-vouches-for-a-stale-local-disk.md)
- [Another file of the base image's name changes the disk under a running guest](other-base-image-corrupts-the-disk.md)
- [Data that is committed into a copied base is lost](commit-into-a-copied-base-is-lost.md)
- [In a move, a qcow2 header leads the destination to another file](image-header-names-another-file-in-a-move.md)
- [No host restarts a domain whose shared base image has been written to](restart-waits-for-a-base-image-that-was-written-to.md)
- [Old disks that could not be read are reported as checked](unreadable-disks-are-reported-as-checked.md)
- [On NFS a move deletes the last name of a replaced image](replaced-image-is-deleted-on-nfs.md)
- [One free cluster hides an unseen write to the clusters beside it](free-cluster-excuses-its-neighbours.md)
- [The advised `vm settle` opens a qcow2 disk as raw](advised-settle-opens-a-qcow2-disk-as-raw.md)
- [The label of 0.2.0 cannot be told from an administrator's](old-label-cannot-be-told-from-an-administrators.md)
- [The permit to start an arrived domain boots a torn copy of its disks](permit-boots-a-torn-copy.md)
- [With NFS 3, a lock that outlasts a move hangs the destination's libvirtd](lock-outlasts-a-move.md)
- [`vm settle --discard` gives old local disks their names back without a word](discard-names-a-stale-local-disk.md)
- [`vm settle --disk` puts a LUKS disk's encryption on its overlay](settled-overlay-gets-the-encryption-of-its-base.md)
- [`vm settle` opens a raw base as its guest's header says](raw-base-is-opened-as-its-guests-header-says.md)
- [`vm settle` takes another file of the same name for the guest's disk](settle-takes-another-file-of-the-same-name.md)

## A restart starts a guest that runs already (`doubled`)

- **Open:** [A host that died before its upgrade autostarts a second copy](host-that-missed-the-upgrade-autostarts-a-second-copy.md)
- **Open:** [A host that returns with an old disk can autostart a second copy](old-disk-autostarts-a-second-copy.md)
- **Open:** [A host without its daemon autostarts a second copy of a domain that writes to no disk](domain-without-disks-is-autostarted-twice.md)
- Gone with its feature: [A host with an old disk boots a second copy of a domain that has left it](old-disk-vouches-for-a-domain-that-has-left.md)
- Gone with its feature: [A power probe that is wrong for one host doubles its guests](probe-that-is-wrong-for-one-host.md)
- [A `confirm-off` in a backup still counts, though the host has returned since](confirm-off-in-a-backup-still-counts.md)
- [A backup is obeyed if no host disputes it in time](undisputed-backup-is-obeyed.md)
- [A backup's order to start a domain is followed again](backup-starts-a-domain-again.md)
- [A broken power probe starts a running guest a second time](broken-power-probe-doubles-a-guest.md)
- [A cold migration starts a second copy of an instance](nova-cold-migration-starts-a-second-copy.md)
- [A dead host that returns autostarts the domains that were started elsewhere](returning-host-autostarts-a-second-copy.md)
- [A deleted domain is listed and started again when its host returns](deleted-domain-is-listed-again.md)
- [A disputed backup starts a second copy of a settled domain](disputed-backup-starts-a-settled-domain.md)
- [A domain autostarts although the coordinator has said that another host runs it](refusal-is-lost-while-a-silent-host-is-awaited.md)
- [A domain is returned to its source, although a third host has it](returned-domain-is-defined-twice.md)
- [A domain runs twice if the guard is removed while its daemon is down](guard-removed-while-the-daemon-is-down.md)
- [A domain that `virsh migrate` moved in a cut-off rack is started a second time](migrated-domain-is-started-twice.md)
- [A domain that is migrated on just after it has arrived runs twice](arrived-domain-that-is-migrated-on-runs-twice.md)
- [A domain that leaves after its daemon has died in a hold is started again](stop-after-a-hold-is-not-noted.md)
- [A domain that runs on a host with no `libvirt_uri` is started a second time](domain-on-an-unmanaged-libvirt-is-started-twice.md)
- [A domain that stopped on its host, and then ran on another, autostarts on its old disks](stopped-domain-autostarts-after-it-ran-elsewhere.md)
- [A guest runs without its lease after a cancelled pause](late-pause-drops-the-lease.md)
- [A guest that is stopped in a backup is started beside its copy on a host that the backup lacks](stopped-guest-of-a-backup-is-started-twice.md)
- [A hook that libvirtd has never loaded lets a moved domain start twice](unloaded-hook-lets-a-domain-start-twice.md)
- [A host from which Gangway was removed has its domains started elsewhere](removed-host-has-its-domains-started-elsewhere.md)
- [A host that is lost as it ends an award later starts a second copy](settled-host-that-returns-autostarts-a-second-copy.md)
- [A host that is lost as it takes a domain up keeps a definition that can start a second copy](host-without-a-note-keeps-a-definition.md)
- [A host whose address answers is confirmed off](host-that-answers-is-confirmed-off.md)
- [A libvirtd that starts long after the boot autostarts a second copy](late-libvirtd-autostarts-on-an-old-answer.md)
- [A lockspace for logical volumes passes for a lock on any block device](lockspace-of-other-devices-passes-for-a-lock.md)
- [A lost host returns, and Gangway starts a domain there that runs elsewhere](returning-host-starts-a-second-copy.md)
- [A rebooted host starts a domain that runs on a silent host](rebooted-host-starts-a-copy-beside-a-silent-host.md)
- [A repeated acceptance goes by an older mark](repeated-acceptance-takes-an-older-mark.md)
- [A second `confirm-off` accepts a host whose address answers](second-confirm-off-accepts-a-host-that-answers.md)
- [A second machine with a live host's name makes its guests run twice](second-machine-of-one-name-doubles-guests.md)
- [A source lets its kept definition start while the guest runs elsewhere](only-definition-loses-its-guard.md)
- [A stranded domain that is defined on a third host seems settled](domain-defined-elsewhere-seems-settled.md)
- [After `store accept`, Nova is told that a guest which has moved has stayed](nova-lost-move-counts-as-not-moved.md)
- [After `store accept`, a guest that has moved can be evacuated](nova-accepted-backup-lets-a-moved-guest-be-evacuated.md)
- [After a backup is accepted, a guest on a host that was added since runs twice](backup-doubles-a-guest-on-a-host-that-it-lacks.md)
- [After a backup is accepted, a host that returns boots a domain that was restarted elsewhere](returning-host-vouches-against-a-backup.md)
- [After a start that has failed, the guard lets anybody start the domain](failed-start-leaves-its-permit.md)
- [An accepted backup keeps an abort that it has invented](accepted-backup-keeps-an-invented-abort.md)
- [An arrived domain that was migrated out of the cluster is booted again](arrival-that-left-the-cluster-is-booted-again.md)
- [An older store restarts a running guest on a host with an empty disk](old-store-leaves-probation-early.md)
- [Domains that were started by hand after a reboot are started again elsewhere](hand-started-domain-is-started-twice.md)
- [One flipped bit on one of the store's disks makes a guest run twice](flipped-bit-in-the-store-doubles-a-guest.md)
- [Running control daemons hide a restored store's age](control-daemons-hide-a-restored-stores-age.md)
- [The doctor says "Ready", and a roll then starts a second copy](doctor-and-roll-miss-a-domain-on-two-hosts.md)
- [The guard is removed, and a domain with autostart runs twice](removed-guard-is-not-noticed.md)
- [Two `vm settle` at once make a domain startable on two hosts](two-settles-make-a-domain-startable-twice.md)
- [Two hosts that were lost in two moves of one domain both start it](two-returning-hosts-both-start-a-domain.md)
- [`store accept` boots a running guest a second time](accepted-backup-starts-a-running-guest-again.md)
- [`store accept` doubles an emulated guest whose host is silent](accepted-backup-doubles-a-silent-hosts-guest.md)
- [`vm reboot` also lets the next restart pass a silent host](vm-reboot-opens-the-gate-for-the-next-loss.md)
- [`vm settle` defines a domain that runs on a silent host](settle-doubles-a-domain-on-a-silent-host.md)
- [`vm settle` defines a domain whose move had ended well](settle-brings-back-a-settled-domain.md)
- [`vm settle` takes a host that the backup lacks for one that was forgotten](settle-takes-a-host-that-the-backup-lacks-for-forgotten.md)

## A domain is booted from the wrong state (`boot`)

- **Open:** [A returned domain lacks what was changed on its lost destination](returned-domain-has-the-tpm-of-its-handover.md)
- **Partly fixed:** [A next boot gets another kernel, or a secret with another value](next-boot-gets-another-kernel-or-secret.md)
- Gone with its feature: [A host takes its disk for an old one, although it is not](good-disk-is-taken-for-an-old-one.md)
- Gone with its feature: [A host that has been set up anew boots an old definition](reinstalled-host-boots-an-old-definition.md)
- Gone with its feature: [A host that returns with an old disk boots its domain from an old definition](old-disk-boots-an-old-definition.md)
- Gone with its feature: [A host with an old disk boots its domain in spite of its own mark](old-disk-boots-past-a-mark.md)
- Gone with its feature: [A restart boots a domain on its base image](restart-boots-the-base-image.md)
- Gone with its feature: [A snapshot that is under way as an arrived domain is defined is forgotten at its next boot](snapshot-under-way-as-a-domain-is-defined.md)
- Gone with its feature: [A transient domain's own host boots a stale overlay after a commit into a block volume](own-host-boots-a-stale-overlay-on-a-block-volume.md)
- Gone with its feature: [After a commit that the store has not heard of, the stale overlay is booted](stale-overlay-is-booted-after-a-commit.md)
- [A commit brings back a disk that its owner has replaced](commit-brings-back-a-replaced-disk.md)
- [A daemon that is restarted while its host is cut off marks no change](restarted-daemon-marks-no-change.md)
- [A daemon that is restarted while its host is cut off marks the wrong disks](restarted-daemon-marks-the-new-disks.md)
- [A daemon that returns overwrites newer firmware variables](old-variables-overwrite-newer-ones.md)
- [A definition goes to a host without its huge pages or its key](definition-cannot-start-at-its-destination.md)
- [A definition that follows a snapshot keeps the old image's encryption](followed-disk-keeps-the-old-encryption.md)
- [A definition that was put back gives a blank TPM](definition-that-was-put-back-gives-a-blank-tpm.md)
- [A destination that loses power boots a moved domain with blank firmware variables](destination-boots-without-firmware-variables.md)
- [A disk of the next boot that its own host serves is left behind](next-boots-disk-is-served-by-its-own-host.md)
- [A domain boots with a new TPM after a failed restart, or after it died on arrival](domain-boots-with-a-new-tpm-after-a-failed-start.md)
- [A domain is booted on its former host, with a new TPM](former-host-boots-with-old-state.md)
- [A domain that is made anew while its cut-off host's daemon is down is booted elsewhere on its old disk](domain-made-anew-without-a-daemon-gets-no-mark.md)
- [A domain that was stopped during an outage of the store is booted after a loss of power](old-list-erases-the-note-of-a-stop.md)
- [A domain that was stopped under an older release is started again](domain-stopped-under-an-older-release-is-started.md)
- [A domain with many files is booted with the wrong read-only disk](boot-skips-the-wrong-need.md)
- [A former host boots a domain from its own stale definition](former-host-boots-its-stale-definition.md)
- [A host that boots its unpublished definition ends the mark too soon](own-boot-ends-the-mark-too-soon.md)
- [A move loses the TPM or the variables of a domain's next boot](next-boot-loses-its-state.md)
- [A moved definition leaves its writable firmware behind](definition-leaves-its-writable-firmware-behind.md)
- [A read-only volume of the next boot is taken from another pool](next-boots-volume-is-of-another-pool.md)
- [A rebooted destination is settled with a blank TPM](rebooted-destination-is-settled-with-a-blank-tpm.md)
- [A restart elsewhere gives a guest blank UEFI variables and a new TPM](restart-loses-firmware-variables-and-tpm.md)
- [A restart that is tried again boots the older definition, though the newer one's host is back](retried-restart-boots-the-older-definition.md)
- [A returned domain gets an old TPM, although its latest is back](returned-domain-is-settled-past-its-latest-tpm.md)
- [A returned domain that is defined by hand gets a blank TPM](returned-domain-that-is-defined-by-hand-gets-a-blank-tpm.md)
- [A returned transient domain gets a blank TPM on the host that ran it last](returned-transient-domain-gets-a-blank-tpm-where-it-ran-last.md)
- [A returning host deletes a newer definition, or the only one](returning-host-deletes-a-newer-definition.md)
- [A settled domain wakes from an old managed save](settled-domain-wakes-from-an-old-managed-save.md)
- [A settled or returned domain starts on its old image](settled-domain-starts-on-its-old-image.md)
- [A snapshot of a domain that has just arrived is forgotten at its next boot](snapshot-of-an-arrived-domain-is-forgotten.md)
- [A snapshot of an arrived domain is forgotten if the domain stops before it is defined](snapshot-of-a-stopped-arrival-is-forgotten.md)
- [A snapshot on top of a reused, idle overlay is missed](snapshot-above-an-idle-overlay-is-missed.md)
- [A snapshot that takes a scratch file's name and inode is passed over](snapshot-in-a-scratch-files-place-is-passed-over.md)
- [A stopped storage pool freezes a domain's saved definition](stopped-pool-freezes-the-saved-definition.md)
- [A suspended UEFI domain leaves its variables in the drained rack](suspended-domain-leaves-its-firmware-variables.md)
- [A transient domain gets its old disks back unasked](transient-domain-gets-its-old-disks-back.md)
- [A transient domain is restarted from a host's old definition](transient-domain-boots-an-old-definition.md)
- [A transient domain that is made anew on a cut-off host is booted elsewhere on its old disk](transient-domain-made-anew-gets-no-mark.md)
- [After `store accept`, the store keeps a domain's old definition](accepted-backup-keeps-an-old-definition.md)
- [After a blackout and a restore, a domain that had moved is booted on its old disk](backup-boots-a-moved-domain-on-its-old-disk.md)
- [After a commit into a pool's block volume, the stale overlay is booted](stale-overlay-on-a-block-volume-is-booted.md)
- [After a drain, a start restores old memory onto a newer disk](old-managed-save-is-restored-after-a-drain.md)
- [After a restore, `vm settle --all` gives a domain its stale disks](settle-all-gives-a-domain-its-stale-disks.md)
- [After a restore, `vm settle` gives a guest a blank TPM](settle-after-a-restore-gives-a-blank-tpm.md)
- [After a restore, `vm settle` gives a transient domain the definition of an earlier move](settle-after-a-restore-gives-an-earlier-moves-definition.md)
- [After a restore, `vm settle` takes the source's old TPM](restored-source-is-settled-with-an-old-tpm.md)
- [After a restore, a settled domain gets an old TPM](settle-after-a-restore-gives-an-old-tpm.md)
- [After a restore, a third host gets the autostart of an earlier move](third-host-gets-an-earlier-moves-autostart.md)
- [After a restore, a third host gets the definition of an earlier move](third-host-gets-an-earlier-moves-definition.md)
- [After a restore, the advised `vm settle` boots a guest without its data](advised-settle-names-an-earlier-moves-disk.md)
- [After an upgrade, a domain is booted elsewhere from an old record](upgrade-boots-without-firmware-variables.md)
- [An administrator's definition of an arrived domain gets an overlay back](administrators-definition-gets-an-overlay-back.md)
- [An older definition gives a settled domain a blank TPM](older-definition-gives-a-blank-tpm.md)
- [An orderly shutdown of the site discards saved memory, and starts stopped domains](site-shutdown-discards-a-managed-save.md)
- [An ordinary UEFI domain loses its variables on libvirt 9.0](implied-variables-stay-behind.md)
- [An unshelving boots the half-copied disks of a failed migration](nova-unshelving-boots-half-copied-disks.md)
- [Domains that share a disk with `cache='unsafe'` are restarted on different hosts](domains-that-share-a-cached-disk-are-parted.md)
- [The advised `vm settle` gives a guest old UEFI variables](advised-settle-gives-old-uefi-variables.md)
- [The end of a leader's daemon goes unnoticed in a rack that is cut off](leader-of-a-cut-off-rack-ends-unnoticed.md)
- [The state that --accept-state accepts is set aside](accepted-state-is-set-aside.md)
- [`vm list` advises a host that has only an old definition](advised-settle-boots-an-old-definition.md)
- [`vm settle --disk` takes a QED or VMDK image for a raw one](settle-takes-another-format-for-raw.md)
- [`vm settle` brings back a retired domain's autostart](settle-brings-back-a-retired-domains-autostart.md)

## Gangway removes what is not its leftover (`deleting`)

- [A checkpoint of a domain that has just arrived is deleted](checkpoint-of-an-arrived-domain-is-deleted.md)
- [A corrected clock makes new images old](clock-jump-prunes-new-images.md)
- [A daemon that returns deletes the firmware variables of a domain that `virsh migrate` has brought](returning-daemon-deletes-a-migrated-domains-variables.md)
- [A daemon that returns destroys a domain that was restored paused](restored-domain-is-taken-for-an-unfinished-copy.md)
- [A definition's move commits after somebody has undefined the new copy](definition-is-committed-to-no-host.md)
- [A destination deletes the only copy when the source comes back without its disks](whole-copy-goes-when-its-source-returns-empty.md)
- [A disk leaves a domain that needs it](disk-leaves-a-domain-that-needs-it.md)
- [A domain is shut off if its destination's daemon and QEMU die in Finish](domain-that-never-ran-at-its-destination-is-shut-off.md)
- [A drain deletes a domain's checkpoints](drain-deletes-checkpoints.md)
- [A file system that Gangway does not know counts as a host's own disk](unknown-file-system-counts-as-local.md)
- [A look at a file that fails counts as "there is none"](failed-look-counts-as-no-file.md)
- [A lost source's accepted migration later unplugs the evacuated guest](nova-lost-source-leaves-an-accepted-migration.md)
- [A move fills the unplugged part of a virtio-mem device in huge pages or a private memfd](move-fills-unplugged-huge-pages.md)
- [A move fills the untouched shared memory around each used page](move-fills-scattered-shared-memory.md)
- [A move fills unplugged shared memory, and the kernel kills the guest](move-fills-unplugged-memory.md)
- [A new coordinator's own settings delete replicas](other-control-hosts-settings-delete-replicas.md)
- [A refused `drain --report` empties the last report](refused-command-erases-the-report.md)
- [A refused or interrupted `vm settle` leaves a domain on no host](settle-leaves-a-domain-on-no-host.md)
- [A renamed host destroys and undefines its running domains](renamed-host-destroys-its-domains.md)
- [A repeated `vm settle` ends the guest that it would have resumed](repeated-settle-ends-the-guest-that-it-would-resume.md)
- [A returned domain's destination undefines it before the source has reported](loser-undefines-before-a-returned-domains-source-reports.md)
- [A returning destination deletes a definition that `virsh migrate --offline` has brought](destination-discards-an-administrators-definition.md)
- [A returning source destroys a deleted domain whose name has a new record](namesake-gets-a-deleted-domain-destroyed.md)
- [A returning source destroys a running domain whose record was deleted](returning-source-destroys-a-deleted-domain.md)
- [A shutdown deletes the only definition, after an undone handover](shutdown-deletes-the-only-definition.md)
- [A source that returns detaches a volume that its old guest is using](nova-returned-source-detaches-a-volume-in-use.md)
- [A source that returns with an empty disk takes a domain's last definition](source-with-an-empty-disk-takes-the-last-definition.md)
- [A source undefines a domain because a third host lists it](sighting-takes-a-domain-from-its-source.md)
- [A template's disk leaves while a move hides its clone](template-leaves-while-its-clone-is-hidden.md)
- [A transient domain's TPM is deleted with its source's copy](transient-tpm-is-deleted.md)
- [Accepting a backup from the middle of a move ends the running guest](backup-from-a-drain-ends-a-running-guest.md)
- [After a backup is accepted, the documented steps undefine a domain's only definition](backup-undefines-the-only-definition.md)
- [After a loss of the store, a returning source destroys a guest that never left](new-store-gets-a-held-domain-destroyed.md)
- [After a reinstall, the daemon destroys a running domain](reinstall-destroys-a-running-domain.md)
- [After a reinstall, the daemon destroys an emulated guest whose name has been given to another](reinstall-destroys-an-emulated-namesake.md)
- [After an upgrade, a backup of the store undefines a domain's only definition](old-note-lets-a-backup-undefine-a-domain.md)
- [An `image prune` that is refused has already pruned some images](refused-prune-has-pruned-some-images.md)
- [An abort removes the last copy of a disk](abort-removes-the-last-copy-of-a-disk.md)
- [An accepted backup forgets an abort, and `vm settle` ends the guest](accepted-backup-forgets-an-abort.md)
- [An edit at the end of a move is left behind, or deleted](edit-in-the-pause-is-left-behind.md)
- [An old note takes an unshelved instance away from its host](nova-old-note-takes-an-unshelved-instance-away.md)
- [An old note unplugs a guest that has come back](nova-old-note-unplugs-a-running-guest.md)
- [Hosts that are renamed delete their replicas](renamed-hosts-delete-their-replicas.md)
- [The driver's late repair detaches a volume that is in use](nova-late-repair-detaches-a-volume-in-use.md)
- [The driver's repair takes an unshelved instance away from its host](nova-repair-takes-an-unshelved-instance-away.md)
- [The last copies of a domain's disks expire when its dead host comes back empty](old-copy-goes-when-its-dead-host-returns-empty.md)
- [The last copy of a disk expires while its new host is lost](old-copy-expires-while-its-host-is-lost.md)
- [The old copy of a disk never expires without extended attributes](old-copy-never-expires-without-attributes.md)
- [The rollback of an earlier migration acts on a later one, and on its disks](nova-late-rollback-reaches-a-later-move.md)
- [The source of a move deletes its TPM's state, and keeps no copy](source-keeps-no-copy-of-the-tpm.md)
- [Undefining a returned domain's old copy removes its latest one too](undefining-the-old-copy-removes-the-latest.md)
- [`certs init` replaces an authority whose key is kept elsewhere](certs-init-replaces-an-authority.md)
- [`certs init` replaces the authority that a host trusts](certs-init-replaces-a-hosts-authority.md)
- [`gangwayd` kills a guest that is called `driver`](daemon-kills-a-guest-called-driver.md)
- [`image prune` deletes the image of a guest whose process has just died](prune-deletes-the-image-of-a-dead-guest.md)
- [`image prune` deletes the image or the only live copy of a lost guest](prune-deletes-what-a-lost-guest-needs.md)
- [`replace-definitions` removes a definition that nothing replaces](displaced-definition-is-lost.md)
- [`store accept` writes the backup's definitions over libvirt's](accepted-backup-overwrites-a-definition.md)
- [`vm settle --all` undefines a domain's only definition](settle-all-undefines-the-only-definition.md)
- [`vm settle` ends a guest that was suspended at its destination](settle-ends-a-guest-that-was-suspended-at-its-destination.md)
- [`vm settle` ends a paused guest whose abort only a lost store knew](lost-abort-ends-the-paused-guest.md)
- [`vm settle` on a destination that never ran the guest ends its only copy](settle-on-an-empty-destination-ends-the-only-copy.md)
- [`vm settle` takes libvirt's dead entry for the guest](settle-gives-a-domain-to-a-dead-entry.md)

## A move misses what happens to its domain (`meanwhile`)

- **Open:** [`virsh destroy` at the source after the handover succeeds, and the guest runs on](destroy-of-the-spare-copy-is-lost.md)
- **Open:** [`virsh suspend` in the pause succeeds, and the guest runs](suspend-in-the-pause-is-lost.md)
- **Partly fixed:** [A guest that goes to sleep just before its pause is woken](guest-that-sleeps-before-its-pause-is-woken.md)
- [A DIMM that is unplugged in the last rounds hangs the move](unplugged-dimm-hangs-a-move.md)
- [A SCSI disk that is grown during a move has its old size afterwards](resized-disk-keeps-its-old-size.md)
- [A `before_move` hook outlives its daemon, and acts after the last `after_move`](hook-outlives-its-daemon.md)
- [A `virsh suspend` in the quiet stop succeeds, and is lost](suspend-in-the-quiet-stop-is-lost.md)
- [A `virsh suspend` just after the quiet stop is undone](suspend-after-the-quiet-stop-is-undone.md)
- [A command that waited for a move succeeds on the stopped source](waiting-command-acts-on-the-stopped-source.md)
- [A deleted instance runs on if Nova takes its source for dead](nova-deletion-reaches-no-host.md)
- [A destination's next daemon resumes a domain that others have resumed and suspended](suspend-after-finish-is-undone.md)
- [A domain is refused until its daemon restarts, after a DIMM was unplugged](domain-with-a-freed-block-is-refused.md)
- [A drain crashes QEMU after a disk or a CD is put into a suspended domain](drain-crashes-qemu-after-a-disk-is-plugged.md)
- [A drain refuses for good a domain that `virsh migrate` has paused](anothers-migration-is-taken-for-a-lasting-obstacle.md)
- [A guest that goes to sleep during its move is frozen](guest-that-sleeps-in-a-move-is-frozen.md)
- [A guest that goes to sleep just before its pause is killed](guest-that-sleeps-before-its-pause-is-killed.md)
- [A guest that panics in its last rounds stays paused](panic-in-a-move-is-never-restarted.md)
- [A guest that powers off to restart just before its pause is killed](guest-that-powers-off-to-restart-is-killed.md)
- [A local disk that shrinks and grows in its move arrives with old bytes](resized-local-disk-arrives-with-old-bytes.md)
- [A move that overtakes the detachment of a port puts its instance in ERROR](nova-move-overtakes-an-order.md)
- [A port keeps an inactive binding if its instance is deleted in mid-move](nova-port-keeps-an-inactive-binding.md)
- [A port that is deleted during a move stays in the guest, which never moves again](nova-deleted-port-stays-in-a-moved-guest.md)
- [A refused cold migration keeps its share in Placement](nova-refused-cold-migration-keeps-its-allocation.md)
- [A running guest arrives paused](running-guest-arrives-paused.md)
- [A second live migration takes a moved guest's port and volume](nova-second-live-migration-takes-port-and-volume.md)
- [A snapshot that comes and goes in a move destroys another](brief-snapshot-destroys-another-in-a-move.md)
- [A step of a hook that has its own process group outlives the daemon](step-of-a-hook-outlives-the-daemon.md)
- [A suspend after an earlier stop in the same move is undone if libvirtd restarts](second-stop-is-taken-for-a-repeat.md)
- [A suspend during a move is undone if libvirtd restarts](restart-of-libvirtd-undoes-a-suspend.md)
- [A suspend is undone if an idle KVM guest has run only briefly](short-run-of-an-idle-kvm-guest-is-missed.md)
- [A suspended domain is resumed](suspended-domain-is-resumed.md)
- [A waiting command finds the guest paused if the daemon dies in the pause](waiting-command-finds-the-guest-paused.md)
- [After a restart of libvirtd, a retry moves the domain as suspended](domain-stays-paused-after-a-retry.md)
- [An abort lets a suspended guest run for a moment](abort-lets-a-suspended-guest-run.md)
- [An abort or a late pause undoes a suspend, as does an old machine's move](abort-undoes-a-suspend.md)
- [An aborted move resumes a domain that was suspended after its pause](abort-resumes-a-domain-suspended-after-its-pause.md)
- [An edit at a destination that is then lost goes without a word](edit-before-the-commit-is-lost-unsaid.md)
- [An instance runs on after a deferred deletion](nova-deleted-instance-runs-on.md)
- [Gangway changes a domain's metadata](metadata-is-changed.md)
- [Nobody repairs the records of a preparation that was aborted, or that failed just before a restart](nova-ended-preparation-is-not-repaired.md)
- [Nova's rollback leaves a failed move's destination fenced](nova-rollback-leaves-its-destination-fenced.md)
- [Pausing a drain resumes a domain that was suspended in its last rounds](paused-drain-resumes-a-suspended-domain.md)
- [`virsh blockresize` crashes a suspended domain after a drain](blockresize-crashes-a-suspended-domain.md)
- [`virsh destroy` of the spare copy gives no event if it falls into a look at the domain](destroy-during-a-look-gives-no-event.md)
- [`virsh reboot` during a drain leaves the guest off](reboot-in-a-drain-leaves-the-guest-off.md)
- [`virsh suspend` is undone as a move begins](suspend-as-a-move-begins-is-undone.md)

## A disk fails, and its daemon lives on (`vault`)

- [A committed image is not rebuilt while a later move is uncommitted](committed-image-is-not-rebuilt-during-a-later-move.md)
- [A drain gives up after 3 minutes, not 2, if a mirror's disk hangs](drain-outlasts-its-limit-on-a-hung-mirror.md)
- [A field that a host does not know garbles its list of assignments](unknown-field-garbles-a-kept-reply.md)
- [A host serves a damaged frame, and does not notice](served-damage-starts-no-check.md)
- [A host whose disk is both empty and full stays listed as a holder of an image](empty-and-full-disk-keeps-a-replica-listed.md)
- [A host with a dead `data_dir` and an `after_move` hook cannot be drained](dead-disk-and-a-hook-keep-domains-from-moving.md)
- [A host with a hung disk and an `after_move` hook cannot be drained](hung-disk-and-a-hook-stop-a-drain.md)
- [A late commit names a mirror with an empty disk, which never checks](late-commit-names-an-empty-disk.md)
- [A move never commits if its only image is on a disk that stays dead](move-behind-a-dead-disk-never-commits.md)
- [A rebuild crawls behind a drain, and is never given to another host](a-rebuild-that-crawls-is-never-given-to-another-host.md)
- [A replica on a dead disk is never rebuilt](replica-on-a-dead-disk-is-never-rebuilt.md)
- [A replica whose file was removed counts as whole](deleted-replica-counts-as-whole.md)
- [A request id that is used again loses a drain's images](reused-request-id-loses-a-drains-images.md)
- [A restore waits for ever on a disk that hangs](restore-hangs-on-a-hung-disk.md)
- [A whole replica on a read-only disk is called lost](replica-on-a-read-only-disk-is-called-lost.md)
- [After one failed sync, a move never commits](one-failed-sync-and-the-move-never-commits.md)
- [An export fails on two replicas that are damaged in different places](export-fails-on-replicas-damaged-in-different-places.md)
- [One destination's hung disk stops a whole drain](one-hung-disk-stops-a-drain.md)
- [One flipped bit in `epochs` keeps a guest down](flipped-bit-in-epochs-keeps-a-guest-down.md)
- [Staged pages take more than `staging_disk`](staged-pages-pass-staging-disk.md)
- [Storage that a domain has left stops its drain if it hangs](storage-that-a-domain-has-left-stops-its-drain.md)
- [The daemon cannot start on a dead `data_dir`](dead-disk-keeps-the-daemon-down.md)

## The store is erased or stays down (`store`)

- **Open:** [A revoked control host keeps its connection to a site's own etcd](revoked-control-host-keeps-its-connection-to-your-etcd.md)
- **Open:** [The store keeps the definition of a deleted domain](deleted-domain-keeps-its-saved-definition.md)
- Gone with its feature: [After a loss of the store, a spare copy takes its guest's record](spare-copy-takes-the-record-of-a-new-store.md)
- [A backup of protocol 6 from the middle of a move does not open](old-backup-with-a-move-does-not-open.md)
- [A backup starts a second copy of a guest on a host that was off](backup-restarts-a-guest-on-a-host-with-an-old-mark.md)
- [A blackout while a learner asks for its vote can keep the store down](blackout-during-a-promotion-keeps-the-store-down.md)
- [A certificate that only the second list revokes can still write to the store](etcd-reads-only-the-first-revocation-list.md)
- [A certificate with a byte order mark, or without its key, stops the store](certificate-with-a-bom-stops-the-store.md)
- [A comment in the list of revocations stops the store](list-with-a-preamble-stops-the-store.md)
- [A control daemon behind a slow link never loads the store](slow-link-never-loads-the-store.md)
- [A control daemon that loads the records from a damaged member keeps wrong ones](damaged-member-leaves-stale-records.md)
- [A full disk makes the supervisor throw a sound log away](full-disk-throws-a-sound-log-away.md)
- [A host disputes a store again just after `store accept`](host-disputes-a-store-that-was-just-accepted.md)
- [A late copy of a request takes the turn to rejoin for good](late-request-keeps-the-turn-to-rejoin.md)
- [A late request of a member that has lost its turn takes a second voter from the store](late-request-of-a-rejoiner-costs-a-second-voter.md)
- [A learner with a long log counts as a voter after a blackout](learner-with-a-long-log-counts-as-a-voter.md)
- [A loss of power during a rejoin keeps the store down](blackout-during-a-rejoin-keeps-the-store-down.md)
- [A member of the store that is slowed under the cap never catches up](paced-member-never-catches-up.md)
- [A member of the store that returns is sent the same append dozens of times](returned-member-is-sent-copies.md)
- [A member that was paused while it rejoined votes, and its log is left out after a blackout](late-rejoiner-votes-and-its-log-is-left-out.md)
- [A member votes with a disk that was rolled back by a moment](disk-rolled-back-by-a-moment-votes.md)
- [A member votes with old files, and the store loses a committed move](old-files-vote-within-one-boot.md)
- [A name that does not resolve stops every command, and keeps a daemon dead](failed-lookup-counts-as-bad-input.md)
- [A read-only disk keeps other members from rejoining](read-only-disk-keeps-other-members-out.md)
- [A reboot during a removal blocks that removal](reboot-in-a-removal-blocks-it.md)
- [A recovery begins with a member that has just been revoked, and never ends](recovery-begins-with-a-revoked-member.md)
- [A recovery halts members that were about to elect a leader](recovery-halts-members-that-could-elect.md)
- [A renewed intermediate stops the store at its old date](renewed-intermediate-stops-the-store.md)
- [A replaced control host and its successor remove each other from the store](replaced-control-host-evicts-its-successor.md)
- [A replacement at a new address never joins, and nothing says why](member-with-another-addresses-certificate-never-joins.md)
- [A restore shuts out a host that was reinstalled after the backup](restore-shuts-out-a-reinstalled-host.md)
- [A revoked control host stays a member of the store](revoked-control-host-stays-in-the-store.md)
- [A slip in a restore makes three stores, which are called healthy](separate-stores-are-called-healthy.md)
- [A supervisor that is killed as its member catches up loses its vote](supervisor-killed-as-its-member-catches-up-loses-its-vote.md)
- [After `--abandon` has been run by hand, the service's next start stops the store](service-takes-a-run-by-hand-for-a-rollback.md)
- [After a revocation, the loss of one more control host stops the store for good](revocation-and-a-loss-stop-the-store.md)
- [An `uncordon` by an older coordinator leaves an unreadable record](older-release-uncordons-into-an-unreadable-record.md)
- [An empty `revoked.pem` stops the store, some time later](unreadable-list-of-revocations-stops-the-store.md)
- [An etcd that keeps dying lets an old disk undo a write](dying-etcd-lets-an-old-disk-undo-a-write.md)
- [Different backups make one store with two answers](different-backups-make-one-store-with-two-answers.md)
- [Of five members, one that died while it was rejoining blocks the others](dead-rejoiner-blocks-the-others.md)
- [One damaged database keeps the store down](one-damaged-database-keeps-the-store-down.md)
- [One flipped bit in the note of the voters keeps the store down after a blackout](flipped-bit-in-the-voters-keeps-the-store-down.md)
- [The documents omit that an upgrade needs all control hosts, and two other conditions](upgrade-with-a-member-down-stops-the-store.md)
- [The supervisors erase a store that was restored from a backup](restored-store-is-erased.md)
- [The upgrade from protocol 6 fences every domain](upgrade-fences-every-domain.md)
- [To renew Gangway's intermediate with openssl makes all that it has signed invalid](renewed-intermediate-invalidates-its-certificates.md)
- [Two control hosts that are replaced at other addresses never join the store](two-members-with-new-addresses-never-join.md)
- [Two control hosts that were replaced start a second store](replaced-machines-start-a-second-store.md)
- [Two members of the store with the same damage are believed](same-damage-on-two-members-is-believed.md)
- [Two members with damage in different records stop every load](two-damaged-members-stop-every-load.md)
- [While a fourth member is being added, one old disk loses a confirmed write](store-that-is-being-enlarged-loses-a-write.md)
- [With five control hosts, `--abandon` leaves the store down](abandon-with-five-members-keeps-the-store-down.md)
- [With your own etcd, a retired control host counts for ever](control-host-cannot-be-removed-from-your-own-etcd.md)
- [With your own etcd, a revoked control host keeps its access, unreported](revoked-control-host-keeps-your-own-etcd.md)
- [With your own etcd, the upgrade from protocol 6 never ends](upgrade-with-your-own-etcd-never-ends.md)
- [`--abandon` does not start the store while another member has given up its seat](abandon-fails-beside-a-member-without-a-seat.md)
- [`store remove` says "Removed", and leaves the seat](removal-leaves-a-seat-without-a-name.md)

## A host that has been taken over harms others (`hostile`)

- **Open:** [A host that no coordinator reaches keeps an isolated guest's staged pages](unreached-host-keeps-an-isolated-guests-staged-pages.md)
- **Open:** [An expired certificate that no member has used keeps its connection to etcd for up to an hour](unknown-expired-certificate-keeps-its-connection-to-etcd.md)
- **Partly fixed:** [A host can test whether a neighbour has a page that it has guessed](host-tests-a-guessed-page.md)
- **Partly fixed:** [A host that has been taken over stalls its own rack's drain](host-stalls-its-own-racks-drain.md)
- **Partly fixed:** [A hostile leader keeps a drain open with false progress](leader-reports-false-progress.md)
- [512 silent connections shut a host off](silent-connections-shut-a-host-off.md)
- [64 silent connections end an administrator's handshake](silent-connections-shut-the-api-off.md)
- [A `revoked.pem` that is cut off in its second list readmits that list's names](cut-off-list-readmits-revoked-names.md)
- [A backing file's name goes on after a NUL](backing-name-goes-on-after-a-nul.md)
- [A console token still leads to the source after a repair has completed a migration](nova-repair-leaves-console-tokens.md)
- [A core that is piped to a program has guests' memory and the vault's keys](piped-core-has-guests-memory.md)
- [A destination is given other tenants' pages](destination-is-given-other-tenants-pages.md)
- [A domain cannot leave the host that serves its installation image](domain-cannot-leave-the-server-of-its-iso.md)
- [A domain is not restarted once the host that it has left is retired](restart-needs-the-mark-of-a-retired-host.md)
- [A domain may have its new host's firmware as a disk](domain-has-its-hosts-firmware-as-a-disk.md)
- [A domain that is called `..` deletes its new neighbours' files](domain-named-with-dots-deletes-files.md)
- [A domain that was refused for its size stays defined](refused-domain-stays-defined.md)
- [A domain's metadata keeps another domain off its host, or keeps its disks from moving](metadata-bars-a-host-to-a-neighbour.md)
- [A domain's metadata makes the daemon copy a file of its choice](metadata-makes-root-copy-any-file.md)
- [A domain's metadata prints a line "Safe to switch off"](metadata-forges-a-safe-line.md)
- [A flood keeps a daemon that is short of memory in its rack](flood-keeps-a-daemon-in-its-rack.md)
- [A frame that cannot be read for a moment is overwritten by one that overlaps it](unreadable-frame-is-overwritten.md)
- [A frame that has gone can hide a sound one from the check against overwriting](stale-extent-hides-a-sound-frame.md)
- [A guest that is isolated after its move shares its pages until the drain ends](moved-pages-stay-shared-after-isolation.md)
- [A host asks which files another host has](host-probes-anothers-files.md)
- [A host can fill its neighbours' vaults](host-fills-its-neighbours-vaults.md)
- [A host can slow the store by reads](host-slows-the-store-by-reads.md)
- [A host rewrites the definition of a domain that it then gives back](host-rewrites-a-domain-that-it-gives-back.md)
- [A host takes a neighbour's QEMU for a hostile domain's](neighbours-qemu-taken-for-a-hostile-domains.md)
- [A hostile host crashes another's libvirtd with a volume that has no name](volume-without-a-name-crashes-libvirtd.md)
- [A hostile host erases another's list of unmanaged guests](host-erases-anothers-unmanaged-guests.md)
- [A hostile host's absurd figures overflow the coordinator's sums](absurd-figures-overflow-the-coordinators-sums.md)
- [A hostile host's domain names any size for its next boot](next-boot-names-any-size.md)
- [A hostile host's domain uses other domains' disks on storage that only its new host has](domain-uses-storage-that-its-host-lacks.md)
- [A hostile host's flood pushes a neighbour out of its rack](flood-pushes-a-host-out-of-its-rack.md)
- [A hostile host's mark outranks the honest ones](hostile-mark-outranks-honest-ones.md)
- [A hostile host's messages crash other daemons](a-message-crashes-a-daemon.md)
- [A hostile host's transient domain becomes its new host's own if it is taken up again](hostile-transient-domain-becomes-native.md)
- [A hostile host's transient domain is restarted unchecked by the host that it has come to](hostile-transient-domain-counts-as-the-hosts-own.md)
- [A hostile leader stalls its rack's stagings and repairs](leader-stalls-stagings-and-repairs.md)
- [A hostile source makes a file writable that its domain may only read](followed-disk-makes-a-read-only-file-writable.md)
- [A list of revocations that fails to load once is never read again](failed-revocation-list-is-not-read-again.md)
- [A namesake with a chosen UUID hides a domain from its drain](namesake-hides-a-domain-from-its-drain.md)
- [A namesake with a chosen UUID replaces a saved definition](namesake-replaces-a-saved-definition.md)
- [A planted domain gets a departed domain's firmware variables and TPM](domain-inherits-a-departed-domains-tpm.md)
- [A planted domain truncates a neighbour's disk, or takes all of its host's memory](planted-domain-truncates-a-neighbours-disk.md)
- [A rack's leader can empty a neighbour's list of domains](leader-forges-a-neighbours-list.md)
- [A restarted domain's image opens any file of its new host](restart-follows-an-image-to-any-file.md)
- [A revocation during a change of authority readmits those revoked before](change-of-authority-readmits-revoked-names.md)
- [A revoked administrator's export goes on](revoked-administrator-goes-on-exporting.md)
- [A revoked certificate that no member has used keeps its connection to etcd](revoked-certificate-keeps-its-connection-to-etcd.md)
- [A revoked intermediate is still trusted](revoked-intermediate-is-still-trusted.md)
- [A second list of revocations in DER is skipped in silence](appended-list-in-der-is-skipped.md)
- [A small offer takes all of its destination's memory](offer-takes-all-of-the-destinations-memory.md)
- [A source inside its own rack reads its neighbours' pages](source-reads-its-neighbours-pages.md)
- [A store that has reached its quota takes no writes until an administrator clears its alarm](full-store-stays-down.md)
- [Aborts of invented moves fill the store](aborts-of-invented-moves-fill-the-store.md)
- [After a loss of power, a certificate cannot be revoked](lost-serial-cannot-be-revoked.md)
- [An aborted arrival removes a file through another user's link](root-removes-through-a-link.md)
- [An administrator whose certificate has expired goes on giving orders](expired-administrator-goes-on.md)
- [An arriving domain takes a renamed neighbour's firmware variables](domain-takes-a-renamed-neighbours-variables.md)
- [An arriving domain takes a stopped neighbour's tap](arrival-takes-a-stopped-neighbours-tap.md)
- [An expired certificate keeps its open connections](expired-certificate-keeps-its-connections.md)
- [Any host can make every later pause read all memory](any-host-forces-full-reads.md)
- [Any host holds up the restart of a lost domain, claims its record, or hides a copy of it](any-host-holds-up-or-claims-a-lost-domain.md)
- [Any host replaces or removes any domain's definition](any-host-replaces-a-definition.md)
- [Any host stalls the drains into any rack](any-host-stalls-every-racks-drains.md)
- [Any tenant can stop every drain with one server group](nova-one-server-group-blocks-all-drains.md)
- [Dead domains' needs stop every drain of domains](dead-domains-needs-stop-all-drains.md)
- [Half a line in `issued.txt` hides all later certificates](half-a-line-hides-certificates.md)
- [If a root signs the control hosts, every certificate opens etcd](root-that-signs-control-hosts-opens-the-store.md)
- [One TLS key carries a whole disk](one-tls-key-carries-a-whole-disk.md)
- [One address freezes every control host](one-address-freezes-the-control-hosts.md)
- [One attribute gives any file of the destination to QEMU's user](attribute-gives-a-file-to-qemus-user.md)
- [One host fills the store](one-host-fills-the-store.md)
- [One source's word closes a destination to all moves](source-closes-a-destination-to-others.md)
- [QEMU's user makes root overwrite any file](moved-definition-is-written-through-a-link.md)
- [QEMU's user reads any file through a moved definition](moved-definition-is-read-through-a-link.md)
- [Root writes a source's firmware variables through a link](firmware-variables-are-written-through-a-link.md)
- [Staged pages stay shared after their tenant is isolated](staged-pages-stay-shared-after-isolation.md)
- [The Ansible role gives a revoked host a new certificate](role-admits-a-revoked-host.md)
- [The holders of a revoked intermediate keep their open connections](revoked-intermediate-keeps-its-connections.md)
- [Two hostile hosts have a third host's pages put into a guest of theirs](two-hosts-read-a-third-hosts-pages.md)
- [Under an issuing authority, any viewer or host can write to the store](issuing-authority-opens-the-store.md)
- [With several revocation lists and a full disk, etcd misses a revocation](full-disk-keeps-a-revocation-from-etcd.md)
- [`certs revoke --superseded` after a failed issue revokes the certificate in use](superseded-after-a-failed-issue.md)
- [`template='//dev/urandom'` fills the destination's disk](template-with-two-slashes-fills-a-disk.md)

## A false "safe to switch off" (`safe`)

- [A backup has a silent host in its former rack, and its present rack is called safe](backup-has-a-silent-host-in-its-former-rack.md)
- [A cancelled roll's cordon loses its owner after 20 more rolls](cancelled-rolls-cordon-loses-its-owner.md)
- [A colleague cannot go on with a roll after a failed check](colleague-cannot-go-on-after-a-failed-check.md)
- [A colleague who takes over a roll's second try lifts the first administrator's cordon](second-try-of-a-roll-is-taken-with-its-cordon.md)
- [A colleague's roll lifts a stopped roll's cordon](colleagues-roll-lifts-a-stopped-rolls-cordon.md)
- [A control host in `rack01` is not counted in `r01`](control-host-in-rack01-is-not-in-r01.md)
- [A control host that is replaced at another address never joins the store](member-with-a-new-address-never-joins.md)
- [A control host whose `rack` resembles no rack counts as outside all](control-host-in-an-unknown-rack-counts-as-outside.md)
- [A corrected clock makes an older drain the latest](older-drain-is-taken-for-the-latest.md)
- [A drain outlives `store accept`, and fills a rack that was called safe](drain-outlives-store-accept.md)
- [A drain that joins another has no cordon of its own](joined-drain-has-no-cordon.md)
- [A drained host is forgotten although it runs a domain](drained-host-is-forgotten-with-a-running-domain.md)
- [A forgotten host hides the control host on its machine](forgotten-host-hides-the-control-host-on-its-machine.md)
- [A guest enters a safe rack by another spelling](guest-enters-a-safe-rack-by-another-spelling.md)
- [A host for guests in `r1` is not in `r01`, and nothing warns of it](host-in-a-misspelt-rack-is-overlooked.md)
- [A host is called safe while a later drain is to move its definitions](host-is-safe-while-its-definitions-are-to-move.md)
- [A host is called safe while it runs a QEMU that no list has](qemu-outside-libvirts-list-is-called-safe.md)
- [A host is called safe while its cell is down and a resize is not confirmed](nova-cell-outage-is-called-safe.md)
- [A host that cannot be asked is called safe to switch off](silent-host-is-called-safe.md)
- [A host that has been forgotten is called safe](forgotten-host-is-called-safe.md)
- [A host that has rebooted, and falls silent in a check, holds no rack](rebooted-host-that-falls-silent-in-a-check-holds-no-rack.md)
- [A host that is off through two losses of the store ends the wait for missing hosts](mark-of-an-earlier-loss-ends-the-wait.md)
- [A host that runs domains is forgotten, and its rack is called safe](host-with-domains-is-forgotten.md)
- [A host that serves its guest's disk is called safe](host-that-serves-a-disk-is-called-safe.md)
- [A host that was silent as a roll stopped holds its rack after it has returned](silent-host-holds-a-stopped-rolls-rack-for-ever.md)
- [A host whose nova-compute is silent is called safe](nova-silent-nova-compute-is-called-safe.md)
- [A host whose record is unreadable counts as rebooted](unreadable-host-counts-as-rebooted.md)
- [A host with an open drain's staged pages is called safe](host-with-adopted-pages-is-called-safe.md)
- [A host without `libvirt_uri` is called safe while it runs a domain](host-without-libvirt-uri-is-called-safe.md)
- [A late write to a cancelled roll gives it a later roll's cordon](old-roll-takes-over-a-later-rolls-cordon.md)
- [A machine that the store needs is called safe if its two daemons have different addresses](machine-with-two-addresses-is-called-safe.md)
- [A member of the store that cannot vote is counted on](hung-member-counts-as-a-vote.md)
- [A mistyped drain exits with 0, and a dry run uncordons](mistyped-command-exits-with-0.md)
- [A new coordinator forgets a silent host that last ran domains](new-coordinator-forgets-a-host-that-ran-domains.md)
- [A rack is called safe although control hosts that name no rack may all be in it](control-hosts-without-a-rack-are-called-safe.md)
- [A rack is called safe while the spare copy of a committed move is paused there](safe-with-a-spare-copy-left.md)
- [A rack is called safe with a member of the store whose control daemon has never run](member-without-settings-is-in-no-rack.md)
- [A rack that the store needs is called safe if its hosts are being drained](rack-joins-a-drain-of-its-hosts.md)
- [A rack whose command still runs gets guests, or counts for the store](rack-under-a-command-is-not-held.md)
- [A rack with two members of the store is called safe](member-of-the-store-is-not-placed.md)
- [A reboot before a roll's command counts as that command's reboot](early-reboot-counts-as-the-commands.md)
- [A repeated roll does not check a host that rebooted after its check](roll-does-not-check-a-host-that-rebooted-after-its-check.md)
- [A repeated roll forgets that a reboot is due](repeated-roll-forgets-that-a-reboot-is-due.md)
- [A repeated roll gives a held rack a second command](repeated-roll-gives-a-held-rack-a-second-command.md)
- [A repeated roll runs its command with no cordon of its own](repeated-roll-runs-its-command-without-a-cordon.md)
- [A replaced control host hides its successor's rack](replaced-control-host-hides-its-successors-rack.md)
- [A replaced coordinator gives old answers](replaced-coordinator-gives-old-answers.md)
- [A replica that was ordered before a cordon still enters that rack](replica-enters-a-rack-after-its-cordon.md)
- [A request that arrives late undoes a drain](late-request-undoes-a-drain.md)
- [A roll does not wait for an ssh in the background](roll-does-not-wait-for-an-ssh-in-the-background.md)
- [A roll goes on before a control host's reboot, once that rack's other hosts are forgotten](forgotten-host-ends-a-rolls-wait-for-its-control-host.md)
- [A roll lifts the cordon of another administrator's cancelled roll](colleagues-roll-lifts-a-cancelled-rolls-cordon.md)
- [A roll lifts the cordon of another's drain](roll-lifts-anothers-cordon.md)
- [A roll misses a shutdown on a control host, on a silent host, or during its check](roll-misses-a-shutdown-that-it-has-not-asked-about.md)
- [A roll of `r01` awaits no reboot of a control host in `rack01`](roll-awaits-no-reboot-of-a-control-host-in-rack01.md)
- [A roll reopens a rack whose host fell silent in its check](roll-reopens-a-rack-that-fell-silent-in-its-check.md)
- [A roll that is cancelled in its check misses a reboot](roll-that-is-cancelled-in-its-check-misses-a-reboot.md)
- [A roll with `--reboots` awaits no control host](roll-awaits-no-control-hosts-reboot.md)
- [A roll without `--reboots` misses a reboot that another service has queued](roll-misses-a-reboot-that-another-service-has-queued.md)
- [A roll's command that was stopped goes on with a stale "safe"](stopped-command-goes-on-with-a-stale-safe.md)
- [A safe rack gets guests if all its hosts are respelt](safe-rack-that-is-respelt-in-full-gets-guests.md)
- [A second loss of the store ends the wait for the hosts of the first](second-loss-ends-the-wait-of-the-first.md)
- [A second machine takes the name of a host that runs domains](second-machine-takes-a-hosts-name.md)
- [A store whose directories were put back is obeyed](store-that-was-put-back-is-obeyed.md)
- [An `uncordon` in a roll's check lifts the roll's cordon](uncordon-in-a-check-lifts-the-rolls-cordon.md)
- [An acceptance that was interrupted goes by an older mark when it is repeated](interrupted-acceptance-takes-an-older-mark.md)
- [An accepted backup calls a rack safe in which an unknown host stands](backup-calls-an-unknown-hosts-rack-safe.md)
- [An accepted backup repeats a drain that had ended](accepted-backup-repeats-a-drain.md)
- [An administrator's `uncordon` lifts the cordon of another's roll](colleagues-return-lifts-a-stopped-rolls-cordon.md)
- [An empty id is taken for the latest drain, which may be safe](empty-id-names-the-latest-drain.md)
- [An instance starts on a host that was called safe](nova-chosen-host-is-called-safe.md)
- [An interrupted return fills a rack that has since been called safe](abandoned-request-undoes-a-later-one.md)
- [An old coordinator lets anybody lift a converted cordon](old-coordinator-lifts-converted-cordons.md)
- [An old drain is taken for a silent host's list of domains](old-drain-is-taken-for-a-list-of-domains.md)
- [An open drain, or `vm settle`, fills a respelt host of a safe rack](open-drain-fills-a-respelt-host.md)
- [An unreadable cordon has no holder, and makes a rack safe](unreadable-cordon-has-no-holder.md)
- [An unreadable record of a roll frees its rack](unreadable-roll-frees-its-rack.md)
- [Definitions are moved from a host that somebody else was told is safe](definitions-move-from-a-host-that-was-called-safe.md)
- [Definitions leave a safe host once its drain is no longer kept](definitions-leave-a-safe-host-once-its-drain-is-dropped.md)
- [Hosts that hold an open drain's only pages are called safe to switch off](hosts-with-a-drains-only-pages-are-called-safe.md)
- [In a fleet of domains, a backup calls a rack safe before hosts can dispute it](no-probation-in-a-fleet-of-domains.md)
- [Marks of two restores of one backup are compared by revision](marks-of-two-restores-are-compared.md)
- [The example puts control hosts outside all racks](example-puts-control-hosts-outside-all-racks.md)
- [The hosts of a safe rack get guests under a new name of that rack](renamed-rack-leaves-its-cordon.md)
- [The machine of a control host in `rack01` is called safe](host-of-a-control-daemon-in-rack01-is-called-safe.md)
- [The machine of a member that has a DNS name is called safe](member-with-a-dns-name-is-called-safe.md)
- [The machine of the last control daemon, or the racks of the store's majority, are called safe](needed-control-hosts-are-called-safe.md)
- [The mark of a store that was given up outranks those of the real one](mark-of-a-store-given-up-ends-the-wait.md)
- [The source of an unconfirmed resize is called safe](nova-unconfirmed-resize-is-called-safe.md)
- [Two drains each leave a definition to the other](two-drains-leave-a-definition.md)
- [Two racks with control hosts are both called safe, once the hosts of the first are forgotten](rack-of-forgotten-hosts-hides-its-control-host.md)
- [What a failed command has left in the background holds no rack](failed-commands-background-work-holds-no-rack.md)
- [Without `--reboots`, a roll gives guests to a host that is about to go down](roll-reopens-a-rack-before-its-reboot.md)
- [`host forget` goes by a silent host's last list](host-forget-goes-by-the-last-list.md)
- [`host forget` lifts the host's cordon](forgotten-host-loses-its-cordon.md)
- [`roll --ran` does not hold a rack whose reboot is scheduled](ran-drops-the-hold-of-a-scheduled-reboot.md)
- [`rolls cancel` frees a rack that awaits its reboot](cancelled-roll-frees-a-rack-that-awaits-its-reboot.md)
- [`vm settle` fills the rack of a colleague's stopped roll](settle-fills-the-rack-of-a-colleagues-stopped-roll.md)
- [`vm settle` gives a domain to a host that a colleague was told is safe](advised-settle-fills-a-host-that-was-called-safe.md)

## A lost guest stays down, or is called running (`down`)

- Gone with its feature: [A backup's file keeps a domain from being restarted](idle-overlay-keeps-a-domain-down.md)
- Gone with its feature: [A domain that is lost as it returns to its first host waits for `vm reboot`](returning-domain-waits-for-your-word.md)
- Gone with its feature: [A domain with a transient disk stays down after a loss of power](transient-disk-keeps-a-domain-down.md)
- Gone with its feature: [A failed define at a restart leaves a QEMU that libvirt has forgotten](failed-define-orphans-a-restart.md)
- Gone with its feature: [A host refuses its own domain after a backup that it could not publish](unpublished-backup-keeps-a-domain-down.md)
- Gone with its feature: [A host that returns with a much older disk refuses its own domain](old-disk-refuses-its-own-domain.md)
- Gone with its feature: [A loss of power during `virsh blockcommit` keeps a domain down](commit-into-a-base-keeps-a-domain-down.md)
- Gone with its feature: [A pull backup that first copies zeros keeps a domain from being restarted](backup-that-begins-with-zeros-keeps-a-domain-down.md)
- Gone with its feature: [A transient domain over a block volume is refused by its own host](own-host-refuses-a-block-volume.md)
- Gone with its feature: [After an upgrade, a host refuses its own transient domain](old-note-keeps-a-transient-domain-down.md)
- Gone with its feature: [Open web pages delay a guest's restart while a drained rack is off](web-pages-delay-a-restart.md)
- Gone with its feature: [`virsh suspend` in a pull backup keeps a domain from being restarted](suspend-in-a-pull-backup-keeps-a-domain-down.md)
- [A CD that is not in its definition keeps a domain down](deleted-cd-keeps-a-domain-down.md)
- [A `virsh migrate` that ends just as its copy is taken for abandoned kills the guest](finishing-migration-is-killed-as-abandoned.md)
- [A cold migration stops the repair of a cancelled move, and the guest stays down](nova-cold-migration-stops-the-repair.md)
- [A dead `gangwayd` keeps Nova from starting or migrating an instance](nova-dead-gangwayd-blocks-nova.md)
- [A destination that reboots in a move does not heed `autostart --once`](destinations-reboot-ignores-autostart-once.md)
- [A destination that returns spoils a volume's mapping, and a reboot leaves the guest down](nova-late-preparation-spoils-a-mapping.md)
- [A destination that returns takes the port of an instance that has been evacuated](nova-late-completion-takes-a-port.md)
- [A disk that is removed in a move keeps its domain from starting for good](removed-disk-fences-its-domain.md)
- [A disk that only the definition has keeps a domain down](disk-of-the-next-boot-keeps-a-domain-down.md)
- [A domain is forgotten if its new host fails just after `virsh migrate`](domain-is-forgotten-before-its-new-host-has-seen-it.md)
- [A domain is given back to a host that cannot reach libvirt](domain-waits-for-a-host-without-libvirt.md)
- [A domain is shut down because the host that could run it is cordoned](cordon-gets-a-movable-domain-shut-down.md)
- [A domain loses its autostart to an old definition or an old list](sighting-drops-an-autostart.md)
- [A domain moves to a host whose QEMU cannot enter its disk's folder](qemu-cannot-enter-the-new-folder.md)
- [A domain named `R&D` is never taken up](name-with-an-ampersand-is-never-taken-up.md)
- [A domain on a pool's volume can neither move nor be restarted after a snapshot](backing-volume-keeps-a-domain-in-place.md)
- [A domain that has a snapshot is never restarted on another host](domain-with-a-snapshot-is-never-restarted.md)
- [A domain that is migrated back and stopped loses its autostart](autostart-is-lost-after-migrating-back.md)
- [A domain that is stopped and started at once can be forgotten with its host](restarted-domain-is-lost-between-its-records.md)
- [A domain that no longer exists is said to be kept](transient-domain-is-said-to-be-kept.md)
- [A domain that stops at its destination cannot start until its source has read its old disks](arrived-domain-waits-for-its-sources-check.md)
- [A domain that was just started or relabelled is not restarted after a loss of power](relabelled-domain-is-not-restarted.md)
- [A domain that was restored paused is never taken up](domain-restored-paused-is-never-taken-up.md)
- [A domain with about 25 disk files is never taken up](domain-with-many-files-is-never-listed.md)
- [A drain exits with 0 although a domain that it has moved went down](drain-misses-a-loss-at-its-destination.md)
- [A drain says nothing of a moved domain whose destination has fallen silent](drain-omits-a-domain-on-a-silent-destination.md)
- [A failed restart takes a dead host's domain off the list](failed-restart-takes-a-domain-off-the-list.md)
- [A full disk leaves an empty hook, and no domain starts on that host](full-disk-leaves-a-hook-that-stops-every-start.md)
- [A guest is shut down after its drain was cancelled](guest-is-shut-down-after-a-cancel.md)
- [A guest waits for a name that its own host once had](guest-waits-for-its-hosts-former-name.md)
- [A host refuses to restart its own transient domain](host-refuses-its-own-transient-domain.md)
- [A host that was cut off takes up a domain that has long left it, and ends its record](late-take-up-ends-a-lost-domains-record.md)
- [A host with an old disk refuses the definition that it wrote itself](old-disk-refuses-a-local-disk.md)
- [A lost guest is listed as running while hosts dispute the store](lost-guest-is-listed-as-running-in-a-dispute.md)
- [A lost guest is listed as running, and `confirm-off` is forgotten](lost-guest-is-listed-as-running.md)
- [A move drops a domain's autostart](move-drops-autostart.md)
- [A paused drain's cap keeps lost guests down](paused-drain-keeps-lost-guests-down.md)
- [A probe is believed again, and no event says so](probe-is-believed-again-without-an-event.md)
- [A probe that has once been wrong leaves a dead host's guests listed as running](mended-probe-is-never-believed-again.md)
- [A reboot in a move uses up `autostart --once`](reboot-in-a-move-uses-up-autostart-once.md)
- [A restart circles among five hosts](restart-circles-among-five-hosts.md)
- [A restart of libvirtd in the pause kills the guest](libvirtd-restart-in-the-save-kills-the-guest.md)
- [A restart of libvirtd loses the autostarts that the hook holds](restart-of-libvirtd-loses-held-autostarts.md)
- [A restart on a host with a nearly full disk waits there for ever](full-disk-keeps-a-restart-paused.md)
- [A restart puts a guest on a cordoned host](restart-goes-to-a-cordoned-host.md)
- [A restore that failed is reported as `restored`](failed-restore-is-reported-as-restored.md)
- [A running drain's low cap keeps lost guests down](running-drains-cap-keeps-lost-guests-down.md)
- [A second copy that has long gone prevents a restart](past-second-copy-prevents-a-restart.md)
- [A second loss of power, while a host boots a domain after an old disk, keeps that domain down](second-power-loss-after-an-old-disk.md)
- [A silent host stays live after its record is repaired](host-stays-live-after-its-record-is-repaired.md)
- [A silent host's old list keeps a domain from autostarting, and the advice deletes its only definition](silent-hosts-old-list-bars-an-autostart.md)
- [A source's dead libvirtd keeps a moved domain from starting](dead-libvirtd-keeps-a-moved-domain-down.md)
- [A start that fails ends a lost domain's record](failed-start-ends-a-lost-domains-record.md)
- [A stranded domain that is recovered as advised loses its autostart](advised-definition-loses-its-autostart.md)
- [A transient domain that its owner makes anew stays foreign](domain-that-is-made-anew-stays-foreign.md)
- [A true `confirm-off` is withdrawn when a partition ends](true-confirm-off-is-withdrawn.md)
- [After `store accept`, domains lose their autostart and nobody is told](accepted-store-clears-autostart-silently.md)
- [After `store accept`, the domains of rebooted hosts stay down](domains-stay-down-after-store-accept.md)
- [After `virsh migrate` a running domain is in no record for seconds](migrated-domain-is-forgotten.md)
- [After a backup is accepted, a later move that fails leaves its guest frozen](later-move-waits-for-a-backups-hosts.md)
- [After a boot from an old disk, a host no longer trusts its own domain](domain-is-no-longer-native-after-an-old-disk.md)
- [After an aborted move, a domain that `virsh migrate` brings to the same host can be forgotten](aborted-move-hides-a-later-migration.md)
- [After one failed start a guest stays down, and a domain loses its autostart](failed-start-is-never-tried-again.md)
- [An instance cannot be started while its former source's nova-compute is dead](nova-old-record-refuses-each-start.md)
- [An instance that Nova has brought back can never be started](nova-instance-that-came-back-cannot-be-started.md)
- [An instance that `confirm-off` returns can never be started](nova-returned-instance-can-never-be-started.md)
- [An overcommitted host does not restart a large domain of its own](large-domain-is-not-restarted-on-its-overcommitted-host.md)
- [An overcommitted host reboots, and some domains stay paused](overcommitted-host-leaves-domains-paused.md)
- [An unshelving hangs on a host that a move had prepared in vain](nova-unshelving-hangs-on-a-rolled-back-destination.md)
- [Backups of one disk push another's committed overlay off the list](busy-disk-pushes-an-idle-overlay-off-the-list.md)
- [Deleted overlays push a kept one off the list of idle overlays](deleted-overlays-crowd-the-list.md)
- [Forgetting a dead host erases the domains that wait for their restart](forgotten-host-takes-its-waiting-domains-along.md)
- [Forgetting a silent host drops the records of its running domains](forgotten-host-takes-its-running-domains-along.md)
- [Looking for deleted overlays hangs a drain, and forgets overlays that are kept](search-for-deleted-overlays-does-harm.md)
- [Renamed hosts that get their names back leave an image out of reach](names-given-back-leave-an-image-out-of-reach.md)
- [The driver cannot record a move on Nova 2023.2 and later, and does not start on 2026.2](nova-newer-releases-break-the-driver.md)
- [The end of a backup on a host that is cut off keeps its domain down](end-of-a-backup-is-marked-as-a-change.md)
- [The note of a stop outlasts a start that the hook has missed](note-of-a-stop-outlasts-a-start.md)
- [What a broken `virsh migrate` leaves on its destination keeps a lost domain down](abandoned-incoming-copy-keeps-a-domain-down.md)
- [`--shut-down` stops a guest that could move, or whose rack stays unsafe](guest-is-shut-down-in-vain.md)
- [`gangwayd leave` drops a domain that its host was only to start](leave-drops-a-booting-domain.md)
- [`vm list` says that a lost domain runs at its destination](empty-copy-is-said-to-run.md)
- [`vm reboot` lapses while the guest's starts fail](vm-reboot-lapses-while-starts-fail.md)
- [`vm settle` gives a domain to a host without its secret](settle-gives-a-domain-to-a-host-without-its-secret.md)

## A guest stays paused or throttled (`paused`)

- **Open:** [A guest stays paused if its image is replaced on storage without hard links](image-without-hard-links-is-replaced-in-a-pause.md)
- **Open:** [Storage that stalls as a guest is stopped freezes it](storage-stalls-as-the-guest-stops.md)
- **Partly fixed:** [A guest's own lease keeps it paused after a restart of libvirtd](own-lease-keeps-a-guest-paused.md)
- [A bystander's stall stops a healthy domain in vain](bystander-stops-a-healthy-domain-in-vain.md)
- [A cancelled pause leaves a running guest suspended](cancelled-pause-leaves-a-guest-suspended.md)
- [A daemon that returns suspends a domain whose backup has replaced an overlay](old-list-of-images-suspends-a-domain.md)
- [A domain stays paused for ever if the holder of its job is stalled for a moment](stalled-holder-keeps-a-domain-paused.md)
- [A domain's pause can begin with no deadline](pause-begins-with-no-deadline.md)
- [A fast writer is refused without ever being slowed](fast-writer-is-refused-without-being-slowed.md)
- [A guest stays throttled while its destination cannot reach the store](throttle-stays-while-the-pause-cannot-be-prepared.md)
- [A guest stays throttled while its move sends nothing](throttle-stays-while-nothing-is-sent.md)
- [A guest that wakes as its last job begins is left paused](guest-that-wakes-in-a-move-is-left-paused.md)
- [A guest that was stopped and continued in its move is suspended if libvirtd fails](old-stop-is-taken-for-a-suspend.md)
- [A guest whose file of UEFI variables was deleted is stopped 48 times](deleted-variables-stop-a-guest-again-and-again.md)
- [A guest's huge pages stay split after one refusal of the kernel](huge-pages-stay-split-after-one-refusal.md)
- [A move pauses its guest on slow hosts after 3 s, and not after 10](rests-that-were-not-taken-end-a-wait.md)
- [A move stops a guest whose storage has stalled](stalled-storage-freezes-a-moving-guest.md)
- [A neighbour's aborts let a domain be stopped again and again](neighbours-aborts-let-a-domain-be-stopped-without-end.md)
- [A pause before the root waits for the store if libvirtd restarts in it](failed-resume-waits-for-the-store.md)
- [A pause begins on storage that reads but cannot flush](pause-begins-on-storage-that-cannot-flush.md)
- [A paused arrival with many processors is taken to have run, and stays paused](hot-plug-is-taken-for-a-run.md)
- [A repeated roll loses its limit on slowdown](repeated-roll-loses-its-limit-on-slowdown.md)
- [A source that lacks cores never calms down for a pause](starved-source-never-calms-down-for-a-pause.md)
- [A stopped daemon freezes a throttled domain](stopped-daemon-freezes-a-throttled-domain.md)
- [Accepting one host erases every open move](accepting-one-host-erases-every-move.md)
- [After a restore, `vm settle` refuses a transient domain, and advises itself](transient-domain-cannot-be-settled-after-a-restore.md)
- [An abort freezes a guest whose storage has stalled unnoticed](abort-freezes-a-guest-with-stalled-storage.md)
- [An abort while QEMU stops the guest leaves it paused for good](abort-as-qemu-stops-leaves-the-guest-paused.md)
- [An arriving domain holds up other moves, under libvirt 11](arriving-domain-holds-up-other-moves.md)
- [Copies of local disks make other domains' pauses too long](copies-of-disks-lengthen-the-pause.md)
- [One QEMU keeps its host's daemon from starting](one-qemu-keeps-its-daemon-from-starting.md)
- [One busy domain makes the daemon refuse to resume another](busy-domain-blocks-a-neighbours-resume.md)
- [Staged disks stay while a guest's disk finds no room](staged-disks-stay-on-a-full-disk.md)
- [The upgrade leaves a booting domain paused, and `vm settle` says that it runs](upgrade-leaves-a-booting-domain-paused.md)
- [Untouched memory lengthens the pause, until the guest is refused](untouched-memory-lengthens-the-pause.md)
- [`virsh migrate-setspeed` freezes a moving guest for 20 s](migrate-setspeed-freezes-a-moving-guest.md)

## A drain hangs, or a daemon crashes (`stalls`)

- **Open:** [A pause waits for a round of the disks that waits for the pause](pause-waits-for-a-round-that-waits-for-it.md)
- **Open:** [An overloaded host passes the limit of a pause](overloaded-host-passes-the-pause-limit.md)
- [A KVM domain that has arrived suspended cannot move again](suspended-kvm-arrival-cannot-move-again.md)
- [A call to libvirtd is never sent, and a move stalls](call-to-libvirtd-is-never-sent.md)
- [A checkpoint that libvirt refuses keeps a move open](refused-checkpoint-keeps-a-move-open.md)
- [A command waits for minutes on a coordinator that is stopped](command-waits-for-a-stopped-coordinator.md)
- [A coordinator whose certificate is expired or revoked keeps its office](unfit-coordinator-keeps-its-office.md)
- [A copy that a full disk refuses counts as a drain's progress](refused-copy-counts-as-progress.md)
- [A daemon whose host gets its address late stays dead](daemon-stays-dead-after-a-late-address.md)
- [A deleted optional volume keeps a domain in place](deleted-optional-volume-keeps-a-domain-in-place.md)
- [A domain cannot be fully throttled on a busy host](throttle-fails-on-a-busy-host.md)
- [A domain never moves if a DIMM is as large as its boot memory](dimm-of-the-same-size-never-moves.md)
- [A domain whose QEMU has a heap of over 512 MiB never moves](large-heap-never-moves.md)
- [A drain gives up early if one guest returns as another leaves](drain-gives-up-early.md)
- [A drain gives up in the moment in which its commit is let through](drain-gives-up-as-its-commit-is-let-through.md)
- [A drain gives up over the replica of a guest that is being deleted](deleted-guests-replica-stalls-a-drain.md)
- [A drain gives up while an image of the next boot is read](drain-gives-up-while-a-next-boots-image-is-read.md)
- [A drain gives up while an open image is compared](moves-fail-while-an-open-image-is-read.md)
- [A drain gives up while an optional medium is read](drain-gives-up-while-an-optional-medium-is-read.md)
- [A drain gives up without trying the healthy hosts](drain-tries-only-a-few-hosts.md)
- [A drain stalls where Nova accepts few hosts](nova-refusals-stall-a-drain.md)
- [A drain whose handovers are all undone gives up late](undone-handovers-keep-a-drain-running.md)
- [A former source's lock keeps a guest from moving on](former-sources-lock-stops-the-next-move.md)
- [A guest with a priority, whose attempts fail, keeps all others from moving](failing-guest-of-high-priority-starves-its-drain.md)
- [A host joins the leader again that it has just deposed](host-rejoins-the-leader-that-it-has-deposed.md)
- [A host takes no domain while one of its own has a file on a hung mount](hung-mount-of-a-neighbour-stops-arrivals.md)
- [A host that has lost its `libvirt_uri` is never safe](host-without-libvirt-uri-signs-no-answer.md)
- [A host that is over its memory stays out of its rack after its gangs have ended](host-stays-out-after-its-gangs-end.md)
- [A large guest's first pages put its destination over `daemon_memory`](early-pages-exceed-daemon-memory.md)
- [A large reply of OpenStack's makes each coordinator lose its lease](nova-large-reply-stops-each-coordinator.md)
- [A lock that a move leaves hangs libvirtd on NFS 3](held-lock-hangs-the-destinations-libvirtd-on-nfs3.md)
- [A long list with a null freezes the coordinator](long-list-with-a-null-freezes-the-coordinator.md)
- [A microvm with a channel and very few devices never moves](microvm-with-a-channel-never-moves.md)
- [A mirror with room refuses an honest log](mirror-refuses-an-honest-log.md)
- [A move never commits if `copies` is lowered during its drain](lowered-copies-strand-a-move.md)
- [A moving guest eats its host's memory](moving-guest-eats-its-hosts-memory.md)
- [A neighbour that leaves keeps a domain with local disks on its host](leaving-neighbour-keeps-a-domain-with-local-disks.md)
- [A passing cause uses up a domain's three stops](passing-cause-uses-up-a-domains-stops.md)
- [A port's attachment times out behind a preparation that its destination has lost](nova-lost-preparation-holds-orders-up.md)
- [A rack stops once 257 drains are open](rack-stops-with-too-many-open-drains.md)
- [A rebuild and a move wait for each other](nova-rebuild-in-a-move-hangs-for-ever.md)
- [A restart in a failed preparation's rollback leaves a binding and an attachment](nova-restart-in-a-rollback-leaves-the-records.md)
- [A restart of Neutron leaves an instance in MIGRATING](nova-neutron-restart-leaves-instance-migrating.md)
- [A restart of Placement leaves an instance MIGRATING for good](nova-placement-restart-drops-an-order.md)
- [A roll cannot go on once a rack is forgotten](roll-stops-at-a-forgotten-rack.md)
- [A roll's polls lock a distant client out](rolls-polls-lock-a-distant-client-out.md)
- [A silence aborts a move that is starting, or a small guest's pause](silence-aborts-a-start-or-a-pause.md)
- [A source whose migration was archived is never safe again](nova-returned-source-is-never-safe-again.md)
- [A source with a slow link spends a domain's three stops in half a minute](slow-source-spends-a-domains-last-stop.md)
- [A staged drain aborts at the least `daemon_memory`](staged-drain-aborts-at-the-least-daemon-memory.md)
- [A staging takes memory outside its budget](staging-takes-memory-outside-its-budget.md)
- [A staging that is queued behind another deposes honest leaders](queued-staging-deposes-honest-leaders.md)
- [A stalled drain never gives up while domains come and go](short-lived-domains-keep-a-drain-running.md)
- [A stalled drain outlasts its 2 minutes while coordinators change](stall-begins-again-with-each-coordinator.md)
- [A supervisor that is killed as it starts etcd loses its vote](supervisor-killed-at-etcds-start-loses-its-vote.md)
- [A suspend or reboot that waits for a move keeps its task if nova-compute restarts](nova-waiting-suspend-keeps-its-task.md)
- [Aborted moves run on, and their drain gives up with no fault left](aborted-moves-run-on.md)
- [After a SIGHUP, orders wait a minute for a preparation that its destination has lost](nova-sighup-ends-notices-of-lost-preparations.md)
- [After a drain, an instance with a missing volume cannot be deleted](nova-missing-volume-blocks-every-order.md)
- [After a restore, a deleted domain keeps its former host unsafe for good](deleted-domain-keeps-its-source-unsafe.md)
- [An empty terabyte of qcow2 passes the dry run, and stalls its drain](large-qcow2-tables-stall-a-drain.md)
- [An instance takes no order for as long as Neutron or Cinder fails its repair](nova-failing-service-holds-every-order.md)
- [An off-rack replica brings a rack a cap that is too low for it](replica-brings-too-low-a-cap.md)
- [An optional volume of a stopped pool keeps a domain in place](stopped-pool-keeps-a-domain-in-place.md)
- [An order that waits for a move is lost when nova-compute restarts](nova-waiting-order-is-lost-in-a-restart.md)
- [An order to a host that the plan had not chosen was withdrawn at once](order-to-another-host-was-withdrawn.md)
- [An unreadable record of a host, a group or a cordon is taken for no record](unreadable-record-is-taken-for-none.md)
- [Another drain's work keeps a stalled drain open](another-drains-work-keeps-a-stalled-drain-open.md)
- [Any tenant can keep a host from being safe with one port](nova-strangers-port-stops-the-repair.md)
- [Each cancelled pause leaves a descriptor in QEMU](cancelled-save-leaves-a-descriptor-in-qemu.md)
- [Idle connections to a host that has lost power are kept](idle-connections-outlast-their-host.md)
- [Nested lists in a request crash the coordinator](nested-lists-crash-the-coordinator.md)
- [Nobody ends a migration whose record and source are both lost](nova-lost-record-and-lost-source.md)
- [One daemon that is over its `daemon_memory` leaves its rack without a leader](host-short-of-memory-closes-its-rack.md)
- [One expired certificate closes a whole rack](expired-certificate-closes-a-rack.md)
- [One hung mount stops the moves of all domains](one-hung-mount-stops-every-drain.md)
- [One large request deposes the coordinator](oversized-request-deposes-the-coordinator.md)
- [One unreadable record leaves the cluster without a coordinator](unreadable-record-ends-or-unseats-the-coordinator.md)
- [Questions about lost domains keep a drain from beginning](questions-about-lost-domains-stall-a-drain.md)
- [Repeats of a staging grow a daemon without bound](repeated-staging-outgrows-daemon-memory.md)
- [Ten drains at once push a full host out of its rack](ten-drains-push-a-host-out-of-its-rack.md)
- [The check of the hook kills a libvirtd that is starting](check-of-the-hook-kills-a-starting-libvirtd.md)
- [Watching commands lock their administrator out](watchers-lock-their-administrator-out.md)
- [With virtlockd, no running domain with a local disk moves](lock-manager-keeps-local-disks-in-place.md)
- [`vm label` takes a second for each domain](label-takes-a-second-for-each-domain.md)
- [libvirt's dead entry of an arrival blocks a host for good](dead-entry-blocks-a-host.md)

## A command or a report says what is not so (`answers`)

- **Open:** [A large domain in huge pages is refused at the default limit](large-domain-in-huge-pages-is-refused.md)
- **Open:** [The dry run misses a hook's veto](dry-run-misses-a-hooks-veto.md)
- **Open:** [The plan of a short drain is wrong by half](plan-of-a-short-drain-is-wrong-by-half.md)
- **Partly fixed:** [A group's rule misses a member that starts just before the handover](groups-rule-misses-the-last-second.md)
- Gone with its feature: [A domain that was migrated on as it arrived is down, and the list gives no reason](domain-that-is-migrated-on-is-down-without-a-reason.md)
- Gone with its feature: [The dry run says that a domain which has left was never taken up](dry-run-blames-a-domain-that-has-left.md)
- [A `--deadline` that joins an open drain is planned for only its own hosts](deadline-of-a-part-of-a-drain-is-missed.md)
- [A `virsh suspend` during a dry run is listed as `paused`](suspend-in-a-dry-run-is-listed-as-paused.md)
- [A backing file that a domain has left behind blocks its return](own-backing-file-blocks-a-return.md)
- [A backup is reported as a libvirtd that does not answer](backup-is-blamed-on-libvirtd.md)
- [A client that follows the events misses some](follower-misses-events.md)
- [A client that follows the events misses those after a restore](follower-misses-the-events-after-a-restore.md)
- [A command waits for minutes on a coordinator that has lost power](command-waits-for-a-coordinator-that-has-lost-power.md)
- [A committed move has the abort cause `FAULT`](committed-move-has-the-abort-cause-fault.md)
- [A control host is called revoked because it has revoked the coordinator](control-host-is-called-revoked-for-refusing-us.md)
- [A coordinator that starts after a record was damaged breaks the rules that it held](new-coordinator-ignores-a-damaged-record.md)
- [A coordinator whose clock is ahead skips the source's check](clock-ahead-skips-the-source-check.md)
- [A cordon stays although all its holders have run `uncordon --return`](two-returns-each-wait-for-the-other.md)
- [A daemon that starts while a record is unreadable never acts on that record](host-misses-a-record-that-was-unreadable.md)
- [A dead host's domains have 0 vCPUs](lost-domain-has-no-vcpus.md)
- [A dead host's domains vanish from every list once it is confirmed off](confirm-off-forgets-the-guests.md)
- [A dead libvirtd raises no alert under a new coordinator](dead-libvirtd-raises-no-alert-under-a-new-coordinator.md)
- [A disk's error early in a move still becomes a suspension](disk-error-in-a-move-becomes-a-suspension.md)
- [A disk's own old copy takes the room that its return needs](own-old-copy-blocks-a-return.md)
- [A domain is said to run twice after one of the two hosts has lost power](second-copy-outlives-its-hosts-power.md)
- [A domain of CloudStack's is moved behind its back](cloudstack-domain-is-moved.md)
- [A domain that QEMU cannot migrate is tried for two minutes](vmdk-domain-is-retried-in-vain.md)
- [A domain that returns within seconds is refused as unguarded](returning-domain-is-called-unguarded.md)
- [A domain that runs twice under two names gives no alert](domain-that-runs-under-two-names-is-not-told.md)
- [A domain whose UEFI variables are behind another user's link passes the dry run, and never moves](dry-run-misses-variables-behind-a-link.md)
- [A domain with libvirt's default SCSI controller is refused](device-with-an-alias-is-refused.md)
- [A domain with much metadata is not listed, and its host is called silent](large-metadata-silences-its-host.md)
- [A domain with over 100 writable disks passes its dry run, and is left behind](each-disk-lengthens-the-pause.md)
- [A domain's name takes a neighbour's label, and hides its state](name-takes-a-neighbours-label-and-state.md)
- [A drain does not name a domain that went down with its source in a move](domain-that-rebooted-in-its-move-is-not-named.md)
- [A drain finishes while one of its moves is open](drain-finishes-with-an-open-move.md)
- [A drain gives up after over 3 minutes, and not 2](hung-attempts-are-free.md)
- [A drain hands a guest over beside a member of its group that has just started](drain-joins-a-member-that-started-in-mid-move.md)
- [A drain reports "9 of 8 guests moved"](nine-of-eight-guests-moved.md)
- [A drain sends guests into a rack that was to be emptied](to-swallows-places.md)
- [A drain that has finished as safe is not safe for a moment](finished-drain-is-not-safe-for-a-moment.md)
- [A drain turns a disk's error into a user's suspension](disk-error-becomes-a-suspension.md)
- [A drain whose client has gone starts late, and undoes an uncordon](slow-drain-request-undoes-an-uncordon.md)
- [A drain's counts leave out a move whose record is unreadable](unreadable-move-is-missing-from-the-counts.md)
- [A drain's metrics vanish when the next drain begins](next-drain-hides-the-metrics.md)
- [A drain's summary does not say that pauses passed the limit](summary-omits-late-pauses.md)
- [A drained host that is off raises an alert under a new coordinator](drained-host-raises-an-alert-under-a-new-coordinator.md)
- [A dry run during a drain counts the images of moving guests twice](dry-run-counts-a-moving-guests-disk-twice.md)
- [A dry run during a drain lists a move from a host to itself](dry-run-moves-a-guest-to-its-own-host.md)
- [A dry run during a drain refuses guests that are moving, and meets any deadline](dry-run-counts-a-moving-guest-twice.md)
- [A file's name in Latin-1 silences its host](file-name-in-latin1-silences-its-host.md)
- [A finished drain forgets which domains it left behind](finished-drain-forgets-its-inactive-domains.md)
- [A finished drain is not safe for a moment, as another one opens](finished-drain-is-not-safe-as-another-opens.md)
- [A finished move says that a healthy host has not answered, while its guest moves again](look-loses-a-guest-that-moves-on.md)
- [A flag with a bad value prints "stoll"](flag-with-a-bad-value-prints-stoll.md)
- [A group's new rule is ignored by the orders already given](group-rule-is-ignored-in-a-drain.md)
- [A guest is listed as paused while its host's threads hang](running-guest-is-listed-as-paused.md)
- [A guest moves after its drain was paused](guest-moves-after-its-drain-was-paused.md)
- [A guest that stands still is listed as running](guest-that-stands-still-is-listed-as-running.md)
- [A hook is told `stopped` of a domain that runs on a third host](hook-is-told-that-a-settled-domain-stopped.md)
- [A hook is told that a settled guest has stopped](hook-is-told-that-a-settled-guest-has-stopped.md)
- [A hook's background job dies as it prints](hooks-background-job-dies-as-it-prints.md)
- [A host that a new coordinator has never heard counts as empty](unlisted-host-counts-as-empty.md)
- [A host that was confirmed off boots unheard, and its rack is called safe](host-boots-unheard.md)
- [A host that was cordoned after the drain of its rack gets no guest back](return-to-a-repaired-host-is-refused.md)
- [A host's certificate without a rack registers in a rack with no name](host-without-a-rack-registers.md)
- [A host's guests cross the core although their own rack has room](host-drain-leaves-its-rack.md)
- [A label whose name is mistyped is ignored in silence](mistyped-label-is-ignored.md)
- [A late hook is told that a stopped guest is on its destination](late-hook-is-told-that-a-stopped-guest-runs.md)
- [A late hook misses a `virsh migrate`](late-hook-misses-a-virsh-migrate.md)
- [A late hook names a host that the guest has left](late-hook-names-a-host-that-the-guest-has-left.md)
- [A later answer omits a domain that was defined since the drain](later-answer-omits-a-new-definition.md)
- [A member of the store counts as down while the lead passes to another](member-counts-as-down-as-the-lead-passes.md)
- [A microvm with autostart never moves](microvm-with-autostart-never-moves.md)
- [A missed deadline names a cap although the hosts are the limit](deadline-names-a-cap-when-hosts-are-the-limit.md)
- [A missed deadline names a cap that cannot meet it](deadline-names-a-useless-cap.md)
- [A mistyped label gets a domain shut down](mistyped-label-gets-a-domain-shut-down.md)
- [A mistyped name leaves some domains labelled](mistyped-name-leaves-some-domains-labelled.md)
- [A moved definition enters the rack of its group's silent member](definition-enters-the-rack-of-a-groups-silent-member.md)
- [A moved instance keeps its old availability zone](nova-moved-instance-keeps-its-zone.md)
- [A namesake overwrites a saved definition, and hides a stranded domain](namesake-takes-a-saved-definition.md)
- [A new coordinator opened no move and gave no forecast until hosts had hashed their guests](new-coordinator-waited-for-hashing.md)
- [A new roll takes an `--until` that has just passed for tomorrow](new-roll-takes-a-passed-time-for-tomorrow.md)
- [A null in a list makes a request apply to all racks or guests](null-in-a-list-lifts-its-limit.md)
- [A null in place of a list lifts its limit](null-for-a-list-lifts-its-limit.md)
- [A pause in which the source's daemon died is reported as none](pause-of-a-dead-source-is-not-reported.md)
- [A pause that is told after its drain has ended is missing from the totals](late-pause-is-missing-from-the-totals.md)
- [A paused drain makes another refuse guests](paused-drain-keeps-its-room.md)
- [A pinned guest's memory arrives on the wrong NUMA node](memory-arrives-on-the-wrong-numa-node.md)
- [A plan counts no bytes for disks that are not staged](plan-counts-unstaged-disks-as-staged.md)
- [A plan takes a full guest for an empty one](stale-hashes-are-believed.md)
- [A plan's time and a drain's progress leave out local files](plan-and-progress-leave-out-local-files.md)
- [A port that is deleted while a move is prepared puts its instance in ERROR](nova-deleted-port-puts-an-instance-in-error.md)
- [A rack's cap makes a return take the guests of an old drain](racks-cap-makes-a-return-take-old-guests.md)
- [A rebooted destination takes its placeholder for a second copy, and advises to undefine the domain](placeholder-is-taken-for-a-second-copy.md)
- [A redirect leads to the wildcard address](redirect-leads-to-the-wildcard-address.md)
- [A refusal does not name the forgotten host whose cordon causes it](refusal-hides-a-forgotten-hosts-cordon.md)
- [A refusal lists three possible causes, and advice omits `--stays-off`](refusal-lists-causes-that-it-could-tell-apart.md)
- [A refused or interrupted command leaves an empty report](refused-command-leaves-an-empty-report.md)
- [A repeated `drain` drops `--cap` and `--verify full`](repeated-drain-drops-its-limits.md)
- [A repeated `request_id` drains a rack again, if its drain used a staging](repeat-of-a-staged-drain-drains-again.md)
- [A repeated `stage` succeeds without a new guest](repeated-stage-omits-a-new-guest.md)
- [A repeated `vm reboot` fails after it took effect](repeated-reboot-reports-failure.md)
- [A repeated `vm settle` succeeds although a move file fences the domain](repeated-settle-ignores-a-move-file.md)
- [A repeated request is refused, or is carried out again](repeated-request-is-judged-anew.md)
- [A repeated request starts a second drain while a record is unreadable](repeat-starts-a-second-drain-beside-an-unreadable-record.md)
- [A repeated return has forgotten its guests](repeated-return-has-forgotten-its-guests.md)
- [A repeated return says that every guest is back, and omits one](repeated-return-forgets-a-hosts-own-drain.md)
- [A repeated roll forgets how long it has waited for hosts](repeated-roll-forgets-its-wait-for-hosts.md)
- [A repeated roll is refused after `drains set-cap`, and then loses its cap](repeated-roll-is-refused-after-set-cap.md)
- [A report lacks the pages of a source whose daemon has died](report-lacks-the-pages-of-a-dead-source.md)
- [A reported pause runs on while its daemon is dead](pause-runs-on-while-its-daemon-is-dead.md)
- [A request's id that is used again gets the answer of another drain](reused-request-id-gets-another-drain.md)
- [A request's second write undoes a later request](late-second-write-undoes-a-later-request.md)
- [A resent `vm forget` forgets a later domain of the same name](resent-forget-forgets-a-later-domain.md)
- [A resize at the start of a move is blamed on the version of QEMU](early-resize-is-blamed-on-qemu.md)
- [A restart of virtnetworkd bars its host](restart-of-virtnetworkd-bars-the-host.md)
- [A return after a restore omits guests](return-after-a-restore-omits-guests.md)
- [A return exits with 0 although a running guest stays away](return-exits-0-though-a-running-guest-stays-away.md)
- [A return exits with 0 if the restored backup lacks its cordon](return-after-a-repeated-drain-omits-guests.md)
- [A return leaves guests away, or takes them to the wrong rack](return-forgets-where-guests-came-from.md)
- [A return leaves out the guests of a forgotten host](return-omits-a-forgotten-hosts-guests.md)
- [A return leaves out the guests of an unreadable drain](return-leaves-out-an-unreadable-drain.md)
- [A return omits a guest for an old drain's sake](return-omits-a-guest-for-an-old-drains-sake.md)
- [A return omits a guest whose move is uncommitted](return-omits-a-guest-whose-move-is-uncommitted.md)
- [A return omits a guest whose old home is cordoned again](return-omits-a-guest-whose-old-home-is-cordoned-again.md)
- [A return takes a guest from its home once a record has been dropped](return-takes-a-guest-from-home-once-a-record-is-dropped.md)
- [A return takes a guest that `vm move` has brought home](return-takes-a-guest-that-was-moved-home.md)
- [A roll misjudges its window](roll-misjudges-its-window.md)
- [A roll skips a respelt rack, and succeeds](roll-skips-a-respelt-rack.md)
- [A roll stages its next racks into each other](roll-stages-into-a-rack-that-it-drains-too.md)
- [A roll succeeds without the racks that follow `--no-reboot`](no-reboot-swallows-the-racks-of-a-roll.md)
- [A roll's dry run hides what the roll will do](rolls-dry-run-has-its-own-checks.md)
- [A roll's dry run passes a window that is too short](roll-dry-run-ignores-its-window.md)
- [A running drain's totals leave out its open moves](crossed-bytes-omit-open-moves.md)
- [A script for 0.2.0 that drains a rack before its roll stops, and the changelog has no step](roll-keeps-its-own-administrators-cordon.md)
- [A second `gangway drain` ignores its cap and its limit on pauses](second-drain-ignores-its-options.md)
- [A shut-off domain with its memory in MB is called no domain](decimal-memory-is-refused.md)
- [A source logs "moved to" for a move whose outcome is unknown](source-logs-a-move-whose-outcome-is-unknown.md)
- [A source that has restarted says that it has checked disks that it has not read](restarted-source-claims-to-have-checked-the-disks.md)
- [A space after a comma hides a name](space-after-a-comma-hides-a-name.md)
- [A staging of 0.2.0 is called lost after the upgrade](upgraded-staging-is-called-lost.md)
- [A staging whose log is cut short is called whole](staging-whose-log-is-cut-short-is-called-whole.md)
- [A stopped roll is not shown, and a skipped staging is not explained](roll-is-silent-about-its-state.md)
- [A suspended domain is refused for a false reason after a pivot](suspended-domain-is-refused-after-a-pivot.md)
- [A suspended domain that has run is refused as one that has not](suspended-domain-that-has-run-is-refused.md)
- [A transient domain cannot be settled on the host that has its local disks](transient-domain-with-local-disks-cannot-be-settled.md)
- [A trial on IPv6's loopback address is taken for one machine](trial-on-ipv6-loopback-is-one-machine.md)
- [A write that timed out undoes a later request](late-write-undoes-a-later-request.md)
- [After `virsh migrate --dname`, the old name stays in the list](old-name-of-a-migrated-domain-stays-listed.md)
- [After a lost reply, `drain --report` has no moves, and `image prune` counts none](repeated-request-reports-nothing.md)
- [After a lost reply, a command that had joined a drain reports no moves](repeated-request-that-joined-reports-nothing.md)
- [After a restart, a staged guest of zeros is said to have lost pages](restart-calls-a-guest-of-zeros-lost.md)
- [After a restore, a domain that runs on a silent host is called down](restored-roster-calls-a-running-domain-down.md)
- [An IPv6 address passes `--check`, and the daemon then cannot use it](ipv6-passes-the-check-and-does-not-work.md)
- [An aborted move leaves a backing file in the way of its own domain](aborted-move-leaves-a-backing-file-in-the-way.md)
- [An empty filter in a URL lists every guest](empty-filter-in-a-url-lists-every-guest.md)
- [An event that is written late is missed by a follower](late-event-is-missed-by-a-follower.md)
- [An export that has outlasted `--timeout` is not tried again](long-export-is-not-tried-again.md)
- [An idle staging lifts a drain's `--cpu`](default-cpu-limit-replaces-a-strict-one.md)
- [An instance with QEMU's guest agent never moves](nova-dry-run-passes-an-instance-that-never-moves.md)
- [An intermediate that is about to expire gives no warning](expiring-intermediate-gives-no-warning.md)
- [An invalid tenant or isolation takes a domain out of its group](invalid-label-takes-a-domain-out-of-its-group.md)
- [An open `vm move` takes its guest again](open-move-takes-its-guest-again.md)
- [An open tray is taken for stalled storage](open-tray-is-taken-for-stalled-storage.md)
- [An unfinished Prepare is taken for a definition](unfinished-prepare-is-taken-for-a-definition.md)
- [An unknown label takes a domain out of its group](unknown-label-takes-a-domain-out-of-its-group.md)
- [An unreadable record relaxes a rule](unreadable-record-relaxes-a-rule.md)
- [An upgrade makes an open drain forget a domain that went down](upgrade-makes-a-drain-forget-a-lost-domain.md)
- [Beside 16 stagings, a drain has no history](history-is-empty-beside-sixteen-stagings.md)
- [Commands take an unreadable record for none](commands-take-an-unreadable-record-for-none.md)
- [Events name nobody for an administrator whose name is a BMPString](name-that-is-not-utf8-is-lost.md)
- [Fractions and capitals in rates are misread](fractions-and-capitals-in-rates-are-misread.md)
- [Hooks that take turns fail a drain that has moved every guest](queued-hooks-fail-a-drain.md)
- [Idle connections to the store are never closed](idle-store-connections-keep-their-memory.md)
- [Lists trust an inventory that is old or incomplete](lists-trust-an-incomplete-inventory.md)
- [Nobody repairs a migration that fails in Nova's conductor](nova-conductors-failure-is-not-repaired.md)
- [Of two dry runs at once, one passes an unmovable domain](two-dry-runs-pass-an-unmovable-domain.md)
- [One domain with a name in Latin-1 silences its host](domain-name-that-is-not-utf8-silences-its-host.md)
- [Past 500 shut-off domains, a drain and its dry run leave the rest out in silence](lists-are-cut-short-in-silence.md)
- [Plans know neither soft server groups nor the filters of Nova's scheduler](nova-plans-lack-the-schedulers-rules.md)
- [Python 3.13 refuses the API's certificate](strict-clients-refuse-the-certificates.md)
- [Rates and lists are refused as people type them](typed-rates-and-lists-are-refused.md)
- [Repeating `group set` switches off the group's check of open moves](repeated-group-set-switches-off-its-check.md)
- [Resends are not counted if a new coordinator cannot read their destination's record](resends-to-an-unreadable-host-are-not-counted.md)
- [Starts that fail reset the timer of `GangwayGuestsDown`](failing-starts-reset-the-alert.md)
- [The API drops the second value of a parameter](second-filter-is-dropped.md)
- [The API's description forbids further fields in replies](openapi-forbids-further-fields-in-replies.md)
- [The Ansible role misreads ordinary inventories](role-misreads-the-inventory.md)
- [The Ansible role never renews the administrator's certificate](role-never-renews-the-administrators-certificate.md)
- [The advised `vm settle` names a disk that it refuses](advised-settle-names-a-disk-that-it-refuses.md)
- [The cap that a dry run names misses the deadline of a fast writer](named-cap-misses-the-deadline.md)
- [The checker crashes on the record of a drain that was cancelled](checker-crashes-on-a-cancelled-drain.md)
- [The doctor calls a network ready that drops large packets](doctor-misses-a-wrong-mtu.md)
- [The doctor says "ready" while an accepted backup lacks a host](doctor-overlooks-a-backups-missing-host.md)
- [The doctor vouches for a lock that stops nothing](doctor-vouches-for-a-lock-that-stops-nothing.md)
- [The dry run accepts a pause that no domain can meet](dry-run-accepts-a-pause-that-no-domain-can-meet.md)
- [The dry run and `--deadline` ignore the limits of the drain that they would join](dry-run-ignores-the-drain-that-it-joins.md)
- [The dry run and the doctor miss a silent host that has no guest](dry-run-misses-a-silent-empty-host.md)
- [The dry run and the doctor pass a domain that the drain refuses](dry-run-passes-a-domain-that-is-refused.md)
- [The dry run asks to be repeated for ever](dry-run-waits-for-a-reading-that-never-ends.md)
- [The dry run does not ask about all disks of a domain that has many](dry-run-misses-a-disk-among-many.md)
- [The dry run misses an optional medium or a block device with other content](dry-run-misses-another-optional-medium.md)
- [The dry run passes a base image that differs only outside its sample](dry-run-misses-a-difference-outside-the-sample.md)
- [The dry run passes a domain that every attempt to move it fails on](dry-run-misses-what-a-destination-refuses.md)
- [The dry run passes a domain that is pinned to a core which its destination lacks](dry-run-misses-a-pin.md)
- [The dry run passes a pool's volume that has other content at each destination](dry-run-misses-a-volume-of-other-content.md)
- [The dry run passes local disks that do not fit together](dry-run-passes-disks-that-do-not-fit-together.md)
- [The dry run passes the domains of a host whose hook cannot be run](dry-run-misses-a-hook-that-cannot-run.md)
- [The dry run plans a move for a guest that cannot be started](dry-run-plans-a-guest-that-stays-down.md)
- [The dry run puts two namesakes on one host](dry-run-puts-two-namesakes-on-one-host.md)
- [The first dry run misses a refusal by the destination's QEMU](dry-run-misses-a-refusal-by-qemu.md)
- [The guest with the highest priority is the one left behind](priority-guest-is-the-one-left-behind.md)
- [The hook is told that a stopped domain has stayed](hook-is-told-that-a-stopped-domain-stayed.md)
- [The move of a dead source has statistics of zeros](dead-source-is-given-statistics-of-zeros.md)
- [The order of NFS mounts keeps domains from moving](order-of-nfs-mounts-keeps-domains-in-place.md)
- [The plan of a staged drain leaves out the reading of local disks](plan-leaves-out-reading-staged-disks.md)
- [The port of an instance that is deleted while Nova schedules it keeps a binding](nova-deleted-instances-port-keeps-a-binding.md)
- [The repeat of a roll's first request runs the whole roll again](repeat-of-a-rolls-first-request-starts-it-again.md)
- [The repeat of a staged drain that is no longer kept drains its rack again](repeat-of-a-dropped-staged-drain-drains-again.md)
- [The report counts a slow libvirtd's answer as part of a pause](report-overstates-a-pause.md)
- [The wait of a hedged request overflows](hedged-requests-wait-overflows.md)
- [The web page hides trouble, and stops at a renamed rack](web-page-hides-trouble.md)
- [Three commands' helps list no exit statuses](help-lists-no-exit-statuses.md)
- [Three refusals mislead](three-refusals-mislead.md)
- [Two `vm label` commands overwrite each other](two-labels-overwrite-each-other.md)
- [Two cancelled rolls each keep the other's cordon](two-cancelled-rolls-each-keep-the-others-cordon.md)
- [Two drains put the definitions of a group that is to be kept apart on one host](two-drains-put-a-groups-definitions-on-one-host.md)
- [Two requests succeed without an answer](success-without-an-answer.md)
- [Two requests with one id, sent at once for different places, get the same drain](two-requests-with-one-id-get-one-drain.md)
- [Two returns of two racks each wait for the other](two-returns-of-two-racks-each-wait-for-the-other.md)
- [Two revocations at once lose one](revocations-at-once-lose-one.md)
- [Unplugged virtio-mem counts as a guest's memory](unplugged-memory-takes-room.md)
- [`--check` passes settings that name nothing](check-passes-settings-that-name-nothing.md)
- [`--cpu nan` stands for the default limit](cpu-nan-stands-for-the-default.md)
- [`--move-definitions` ignores groups' rules and free memory](definitions-ignore-groups-and-room.md)
- [`--report $FILE --dry-run` really drains if FILE is not set](report-swallows-the-dry-run.md)
- [`--separate-racks` takes two spellings for two racks](separate-racks-misses-a-second-spelling.md)
- [`--to` a cordoned host says "no permitted rack"](refusal-hides-a-cordoned-destination.md)
- [`GangwayPauseTooLong` ignores a group's limit](pause-alert-ignores-the-groups-limit.md)
- [`after_move` is not told where a shut-off domain has gone](hook-is-not-told-where-a-definition-went.md)
- [`after_move` is told that a guest has stopped, although it was started again](hook-is-told-that-a-restarted-guest-has-stopped.md)
- [`after_move` says `moved` of a domain that then goes back to its source](hook-says-moved-of-a-domain-that-goes-back.md)
- [`certs issue` acts on earlier names before it refuses a bad one](certs-issue-acts-before-it-refuses.md)
- [`certs issue` takes a mistyped IP address for a DNS name](mistyped-address-becomes-a-dns-name.md)
- [`certs revoke --superseded` leaves a demoted administrator's certificate valid](superseded-keeps-a-demoted-administrator.md)
- [`certs revoke --superseded` revokes the current certificate of a name's other role](superseded-revokes-the-other-roles-certificate.md)
- [`certs revoke` acts on earlier names before it refuses a bad one](certs-revoke-acts-before-it-refuses.md)
- [`host list` omits a second copy](host-list-omits-a-second-copy.md)
- [`stage` exits with 0 although a guest's pages were erased](stage-exits-0-although-a-guests-pages-were-erased.md)
- [`status` counts a guest as running that `vm list` calls unknown](status-counts-a-lost-guest-as-running.md)
- [`vm create` for a host that is off logs a reboot, and does not say where the guest is](vm-create-accepts-a-host-that-is-off.md)
- [`vm create` no longer starts a guest elsewhere if its host is off](vm-create-refuses-a-host-that-is-off.md)
- [`vm definition` prints a renamed domain's XML under its old name](definition-of-a-renamed-namesake.md)
- [`vm label --isolated` succeeds and labels nothing](label-succeeds-and-labels-nothing.md)
- [`vm label --isolated` succeeds, and leaves invalid labels](label-succeeds-and-stays-invalid.md)
- [`vm label --shared --isolated` shares a guest's pages](shared-and-isolated-together-mean-shared.md)
- [`vm list` calls a live destination silent after its source is lost](live-destination-is-called-silent.md)
- [`vm list` does not say that a domain has stopped while its source checks its disks](stopped-domain-is-not-listed-as-stopped.md)
- [`vm list` omits the domains of a host whose record is unreadable](unreadable-host-hides-its-domains.md)
- [`vm list` with an empty group or tenant lists every guest](empty-filter-lists-every-guest.md)
- [`vm move` exits with 0 although a guest is not there](vm-move-exits-0-though-a-guest-is-not-there.md)
- [`vm move` joins a drain that has finished with its guest](move-joins-a-drain-that-has-finished-with-its-guest.md)
- [`vm move` says that a guest which it has moved "was not moved"](moved-guest-is-called-not-moved.md)
- [`vm move` succeeds for a guest on a dead host](move-succeeds-for-a-guest-on-a-dead-host.md)
- [`vm reboot` of a running guest succeeds, and does nothing](vm-reboot-succeeds-and-reboots-nothing.md)
- [`vm reboot` takes an automatic restart for its own](vm-reboot-takes-a-restart-for-its-own.md)
- [`vm settle` gives a stranded domain an empty TPM](settle-gives-an-empty-tpm.md)
- [`vm settle` is refused after a restore](vm-settle-is-refused-after-a-restore.md)
- [`vm settle` returns while another host still has the definition](settle-returns-while-the-loser-has-its-definition.md)
- [`vm settle` takes an unreadable record for a move that the store has forgotten](settle-takes-an-unreadable-record-for-a-forgotten-move.md)
- [`vm show` blames a fault for a committed move](vm-show-blames-a-fault-for-a-committed-move.md)
- [`vm show` loses a guest's moves when another guest moves often](vm-show-loses-older-moves.md)
- [nova-manage cannot disconnect a volume on its instance's own host](nova-volume-refresh-is-ignored.md)

## The cap is passed (`cap`)

- **Open:** [A member of a site's own etcd catches up past the cap](own-etcd-catches-up-past-the-cap.md)
- [A cancelled drain waits without saying why, and its cap cannot be raised](cancelled-drain-waits-in-silence-under-its-cap.md)
- [A control host that does not answer keeps a host from asking the others](silent-control-host-holds-a-hosts-share.md)
- [A control host that restarts reads the whole store past its rack's cap](restart-reads-the-store-past-the-cap.md)
- [A drain at a full rack's lowest cap uses a sixth of it](drain-at-the-lowest-cap-crawls.md)
- [A drain enters a rack that cannot keep its cap](drain-enters-a-rack-that-cannot-keep-its-cap.md)
- [A drain goes on under a cap that the store has outgrown](drain-goes-on-under-an-outgrown-cap.md)
- [A frozen daemon's bytes outlast the room that is left for them](frozen-senders-bytes-outlast-their-room.md)
- [A frozen daemon's bytes pass a new leader's cap](frozen-senders-bytes-pass-a-new-leaders-cap.md)
- [A large reply of OpenStack's passes the cap](nova-replies-pass-the-cap.md)
- [A long request to the ledger leaves faster than its grant allows](long-request-passes-its-grant.md)
- [A lost guest is restored on a cordoned host](restore-enters-a-cordoned-host.md)
- [A lower cap is acknowledged, and a rack that is cut off from the coordinator passes it](lowered-cap-does-not-reach-a-rack.md)
- [A lower cap is acknowledged, and a staging between two silent racks passes it](staging-passes-a-lowered-cap-in-silent-racks.md)
- [A lower cap is acknowledged, and the grants of the old cap then pass it](lowered-cap-is-passed-after-the-reply.md)
- [A member of the store that catches up passes its rack's cap](store-catches-up-past-the-cap.md)
- [A member of the store that was away briefly passes the cap](short-absence-of-a-member-passes-the-cap.md)
- [A new leader grants a full second beside bytes that still wait in a socket](new-leader-misses-bytes-in-a-socket.md)
- [A new leader leaves no room for a call that is stuck](new-leader-leaves-no-room-for-a-stuck-call.md)
- [A renamed rack breaks its drains and passes its cap](renamed-rack-passes-its-cap.md)
- [A repeated `stage` acknowledges a lower cap that no rack has yet](repeated-stage-acknowledges-a-cap-that-no-rack-has.md)
- [A respelt rack loses its own cap](respelt-rack-loses-its-own-cap.md)
- [A restored or deleted record of grants counts as complete](lost-record-of-grants-counts-as-complete.md)
- [A store that has grown passes a cap by itself](grown-store-alone-passes-the-cap.md)
- [An off-rack replica is copied at ten times the drain's cap](off-rack-replica-passes-the-cap.md)
- [Another spelling of its rack frees a control host from the cap](control-host-in-another-spelling-passes-the-cap.md)
- [Calls to the ledger go without grants](calls-to-the-ledger-pass-the-cap.md)
- [Each spelling of a rack's name has a whole cap](each-spelling-of-a-rack-has-a-whole-cap.md)
- [Nothing counts a control host's traffic on its own rack's uplink](control-host-in-a-rack-passes-the-cap.md)
- [Nova migrates an instance by itself if it acts late on Gangway's request](nova-late-request-passes-the-cap.md)
- [Some handshakes take no grant](handshakes-take-no-grant.md)
- [The last pages of a staging between two silent racks pass its cap](last-pages-of-a-silent-staging-pass-its-cap.md)
- [`--cpu` holds on average, and not in each second](cpu-limit-is-passed-in-a-second.md)

## Pages cross twice (`resends`)

- **Partly fixed:** [The count of resends is too low after a source and its receiver fail](two-failures-hide-the-last-resends.md)
- [A cancelled drain drops the pages that are on their way after 6 s](cancelled-drain-drops-pages-after-6-seconds.md)
- [A delta that cannot be decoded crosses again, and is in no count](failed-delta-is-in-no-count.md)
- [A domain's small RAM blocks cross with each domain](small-ram-blocks-cross-with-each-domain.md)
- [A low count of resends is called exact after a source and its receiver die](count-is-called-exact-after-one-receiver-was-out.md)
- [A new coordinator ends the copy of a disk](new-coordinator-ends-the-copy-of-a-disk.md)
- [A retried move sends its local disks again](retry-sends-a-disk-again.md)
- [A slow link is taken for a failure, and pages are sent again](slow-link-is-taken-for-a-failure.md)
- [A staged source that its drain leaves out forgets what it has sent](staged-source-forgets-its-pages.md)
- [A staging misses the failure of a source in a rack that it has entered](staging-misses-the-failure-of-a-source-in-an-entered-rack.md)
- [An aborted move drops its replies after 3 s](abort-drops-replies-after-3-seconds.md)
- [An off-rack replica sends pages that its new rack already has](off-rack-replica-sends-pages-that-the-rack-has.md)
- [Chunks of local files cross again, uncounted, after a host's failure](chunks-cross-again-uncounted.md)
- [Isolating a staged domain makes its neighbours' pages cross twice](label-makes-staged-pages-seem-damaged.md)
- [Large option ROMs cross with each domain](large-option-roms-cross-with-each-domain.md)
- [Off-rack replicas of two logs repeat each other's pages](off-rack-replicas-repeat-each-others-pages.md)
- [Pages are pulled again after a cancel, for want of bases that had arrived](bases-are-lacked-after-a-cancel.md)
- [Pages are pulled again when their instance dies](pages-are-pulled-again-after-their-instance-dies.md)
- [Pausing a drain throws away pages that have crossed](pause-throws-away-pages-that-have-crossed.md)
- [Resends go uncounted, and the count is called exact](resends-of-unasked-senders-are-not-counted.md)
- [Resends of an off-rack replica go uncounted, and the count is called exact](resends-of-an-off-rack-replica-are-not-counted.md)
- [Staged pages are erased for room, and cross twice](staged-pages-are-erased-for-room-and-cross-twice.md)

## A test fails by chance (`chance`)

- [A scrubber repairs what a test has damaged](a-scrubber-repairs-what-a-test-has-damaged.md)
- [A test asks libvirt about a job that is still incoming](a-test-asks-for-an-incoming-job.md)
- [A test program crashes as it exits](a-test-program-crashes-as-it-exits.md)
- [A test sets a cue while the background hasher reads it](cue-is-set-while-the-hasher-reads-it.md)
- [A test's count of restores fails by chance](a-count-of-restores-fails-by-chance.md)
- [A test's log is freed while another thread writes to it](captured-log-frees-a-sink-in-use.md)
- [A test's small cluster stands still on a busy machine](a-small-cluster-stands-still-on-a-busy-machine.md)
- [A test's supervisor starts before its run directory exists](a-supervisor-starts-before-its-run-directory-exists.md)
- [Gangway's own descriptor is taken for another program's](own-descriptor-taken-for-a-foreign-one.md)
- [The audit finds pages that no mirror has kept](audit-finds-pages-that-no-mirror-kept.md)
- [The checker objects when a finished move looks at its guests again](checker-forbids-a-fresh-look.md)
- [The coordinator takes its own write for somebody else's](write-is-beaten-by-its-own-twin.md)
- [The lab's faults miss nova-compute with libvirt 11.3](nova-faults-miss-under-an-overlay.md)
- [The simulator expects a dispute from a host whose disk is dead](simulator-expects-a-dispute-from-a-dead-disk.md)
- [The simulator fills an uplink only by chance](simulator-fills-an-uplink-only-by-chance.md)
- [The simulator misses a throttle that outlasts its move](simulator-misses-a-throttle-that-stays.md)
- [The test of a live upgrade takes a host that was confirmed off for a silent one](live-upgrade-test-takes-a-confirmed-host-for-silent.md)
- [ThreadSanitizer's build crashes as it starts](thread-sanitizers-build-crashes-as-it-starts.md)
- [Two domains of the lab share one macvtap, and the KVM campaign hangs](labs-domains-share-one-macvtap.md)
- [`gangwayd leave` fails although it has given the domain back](leave-fails-although-it-gave-the-domain-back.md)
