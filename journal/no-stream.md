# Saving the devices without QEMU's stream

Status: current. It replaces the use of Perform in [libvirt-phases](libvirt-phases.md), and most of [watch](watch.md).

**The problem.** Perform made QEMU write all of a guest's memory to the agent, which threw it away. Profiles gave that 0.47 to 0.6 CPU seconds for each GB, on one thread.
It also set the length of the pause, although Gangway's forecast knew nothing of it. A guest that rewrote 1 GiB with the same values stood still three times for 1.0 to 1.2 s under a limit of 0.3 s, and was then refused.
And QEMU could stop the guest by itself, while libvirt resumed it at any failure. Parking, a model of who had stopped the guest, and "owed" suspends existed only for that.

## The options

The figures are from a prototype, for one domain of 2 GiB on QEMU 7.2 and 10.

| way | GB/s | CPU s for each GB | verdict |
|---|---|---|---|
| Perform into one socket, as before | 3.4, 3.0 | 0.55, 0.61 | |
| multifd, 4 channels spliced to `/dev/null` | 8.9, 9.2 | 0.54, 0.54 | parallel, but no cheaper, and the pause still waits for QEMU's last round |
| mapped-ram into `/dev/null` | | | refused: QEMU truncates the file |
| **`xen-save-devices-state`** | no RAM at all | 7 ms in all | chosen |

Begin, Prepare, Finish and Confirm stay. The job of Begin keeps other commands out, as before.

**What it gained by itself.** `large-domain` at 20 Gbps, on an idle machine of 32 cores, three runs each in turn. All audits passed.

| | drain, s | all CPU, s | pause, ms | uplink idle at the end |
|---|---|---|---|---|
| `b2a3326a` | 16.1, 16.2, 26.2 | 227, 230, 320 | 132 to 160 | a quarter to a half of the drain |
| `916d96ce` | 12.1, 12.9, 12.9 | 202, 207, 211 | 101 to 123 | a tenth |

The run of 26.2 s was the machine's first.

## The command's traps

Each was read in the sources of QEMU 7.2 and 10.0 and of libvirt 9.0 and 11.3. The tests are in `test_domain_jobs.py` unless another file is named.

| trap | answer |
|---|---|
| It heeds no migration blocker. An NVMe device that is added after Begin crashes QEMU | `query-migrate`, between the stop and the save |
| QEMU 7.2 asserts if it must give up disks that are inactive | A suspended guest's are activated after each abort and arrival, so it moves any number of times (`test_domain_events.py`). Any other is refused. To activate them just before the save was tried first, and moved a guest with an image that others had replaced (`test_domain_images.py`) |
| QEMU 10 reports success although a disk is still active | It gives its disks up by `blockdev-set-active`, which reports that |
| A confined QEMU cannot open `/proc/self/fd/N`, and an fdset takes no pipe | A FIFO in the domain's private directory |
| QEMU waits for ever to open a FIFO without a reader | Whoever ends the save opens and closes it: the daemon, its anchor, or the next daemon |
| It always records "running" | `query-status` first. A guest that sleeps, has panicked or has been migrated away is not saved |
| It leaves out devices that send their state while the guest runs | They are found in QEMU's list of savers, and refused (`records_test.cc`). Only VFIO is such a device on x86, and it was refused already |
| **It ignores a flush that fails**, as `stop` does. Perform failed then | We first kept descriptors of our own, to which Linux reports the error. They missed errors from before the drain, and every network disk. Now the pause asks `blockdev-reopen` to reopen all disks with a wrong option: QEMU flushes, reports a failure, and only then refuses the option (`test_domain_storage.py`) |
| Perform's cookie carried Open vSwitch's port data | The source reads that as libvirt does, and writes the cookie |
| After a failed save QEMU closes neither the FIFO nor its buffer | A cancelled save is [read to its end](#a-save-that-anybody-may-end) |

## Holding QEMU

The prototype filled a pipe up to its last page, and polled until that was full too. Then came a FIFO of one empty page, whose first bytes showed that QEMU had its lock and had read the processors' registers.
That did not hold a machine with under 4 KiB of devices, so one with a channel never moved. Now the FIFO starts full, and is made with the job, before the pause.
A write that waits leaves no sign in a pipe, so the daemon reads `/proc/PID/syscall` until QEMU sleeps in `writev()` on that FIFO.

## A save that anybody may end

At first one command saved the devices and gave up the disks. So a save could be ended safely only by making it fail, which only the FIFO's reader could do. That caused two bugs:
a frozen daemon [let a new libvirtd kill the guest](bugs/libvirtd-restart-in-the-save-kills-the-guest.md), and each failure [left a descriptor](bugs/cancelled-save-leaves-a-descriptor-in-qemu.md).

| option | outcome |
|---|---|
| the anchor watches libvirtd, and is the FIFO's reader | it still races with the new libvirtd. Not built |
| libvirtd holds the reader, through `virDomainFDAssociate` | the same race, and the descriptor still stays. Not built |
| let only QEMU's last write fail, after which it does close the file | nothing shows which write is the last. Not built |
| **save with `live=false`, and give up the disks by a second save into `/dev/null`** | chosen |

The first save now changes nothing, so whoever wants to end it reads it. libvirtd runs the hook before it connects to any QEMU, and waits for it.
A pause that is cancelled while QEMU is held no longer makes it open its images again.
The price is in the pause: a save of a q35 machine into `/dev/null` took 3.6 and 5.4 ms (medians of 30, QEMU 7.2, on busy cores). It could run beside the destination's load, and be awaited with the latch. That is not built.

## The destination writes the stream

The source sends the devices as they are, and the RAM blocks as a list. Before, it sent a filtered stream, which the destination parsed again to check the small blocks. Now nothing parses a stream, and 400 lines of parser are gone.
Whether a machine is too old for footers is read from the bytes after the section `timer`, since the names of such machines differ between distributions.

## Who resumes the guest

libvirt resumes nothing when a job ends in the phase Begin. That is a gain: an owner's suspend is never undone, and Confirm with the offline flag ends a job without touching the guest.
libvirt then keeps the reason `migrating` for that suspend, so the lists ask QEMU whether a migration has left the guest.
But a daemon that died in the pause would leave its guest stopped until it was back.

| option | outcome |
|---|---|
| the anchor runs `virsh resume` | `virsh` may not be installed, and it cannot read the hold |
| start a second `gangwayd` for each attempt | its libraries would be loaded in every move. Not built |
| **the anchor, a shell, becomes `gangwayd` only when the daemon has died** | chosen. It stands down before QEMU gives up its disks, since only a daemon may decide whether they are opened again |

## When the job begins

The job could begin only at the pause, since there is no stream to read ahead. That would end the watch's long life, but put Begin, the check of the XML and the links to the images between the last round and the stop. A writer's pause would have to send all that it wrote meanwhile. So the job still begins with the sweeps. This was not measured.

## What is lost

- SPICE clients are not handed over, since QEMU does that only from its migration's notifier. They connect again, as VNC clients do.
- `virsh domjobabort` no longer ends the job. libvirt only sets a flag that Perform would read, and no call shows it.
- The state of a `slirp-helper` that was plugged in after the start is not carried. Debian has no such program, and this was not tried.

## Whether an arrival has run

The same command answers an older question. After a destination's daemon had died, nothing showed whether somebody had resumed and suspended the new copy. The processors' CPU time missed a run of under 10 ms.
QEMU's section `timer` has the guest's clock, which moves only while it runs. So the next daemon saves the devices once more, without giving up the disks, and compares.
That is right only without KVM, which a review of QEMU's source showed: `kvmclock_pre_save()` replaces a loaded clock with the new process's, unless the guest has been stopped there.
The guest would have resumed with its time set back by its uptime. So under KVM the daemon at first asked `query-stats` for the processors' exits. That [missed a short run of an idle guest](bugs/short-run-of-an-idle-kvm-guest-is-missed.md). Now it [keeps the clock](#kvms-clock), and saves as without KVM.
If QEMU has died too, libvirt's last status file tells whether the incoming job had ended. libvirt runs Gangway's hook before it removes that file.
That holds only once Finish has begun. Before it, libvirt discards the job ahead of the hook, and leaves a record that an outgoing migration of a guest that has run could leave too.
So the daemon also keeps the *first* record that libvirt writes after the note has changed. libvirt writes each into `NAME.xml.new`, so the daemon makes that file, and a hard link to it.
Finish begins by recording its phase. If the first record shows instead that the domain is being stopped, Finish came too late. Any other record, or none, proves nothing, and the domain stays shut off.
We first hoped that `origname`, which Prepare sets and Finish clears, was in the status file. It is not.
A process that records libvirt's events was the first idea. It would have needed a connection of its own for each arrival, and a proof that it had missed nothing.

## KVM's clock

A guest that has arrived suspended loses its clock in any second migration, also with `virsh migrate` and 0.2.0.

| option | outcome |
|---|---|
| refuse it until it has run | right, but a drain leaves it behind. It stays for a QEMU whose record has an unknown form |
| put the loaded clock back into the saved state | after a cancelled move the source would still resume with the wrong one |
| resume and suspend it | a suspended guest would run |
| **set `runstate_paused` in QEMU's memory** | chosen. Only `kvmclock_pre_save()` reads that flag, and each stop sets it anew |

The record is found through QEMU's list of savers. Its last 16 bytes are the same in 7.2 and 10.0. QEMU's development branch has added fields behind them, and there the domain should be refused; that was not run.

## What has been run without the stream

All of it ran once, on four cores that two labs and a build shared. "Before" is `c32c7396`, and "after" has the held save of this page.

| check | build | libvirt | result |
|---|---|---|---|
| the 13 scripts that showed bugs of 0.2.0 | before | 9.0, but 11.3 for the large heap | all pass |
| six of them: both writers, the large heap, untouched memory, groups and `confirm-off` | after | 11.3 | all pass |
| `tests/libvirt/all-faults`, 24 of its 236 cases: `paused`, `loading` and `deciding`, each fault but the loss of power, both ends, with a disk | after | 9.0 | 23 pass. [One fails its audit](bugs/audit-finds-pages-that-no-mirror-kept.md) |
| `dead_copy_at_the_destination_cuts_the_guest_off_its_disks.py`, with NFS and AppArmor | after | 9.0 | passes |
| `replaced_image_is_deleted_on_nfs.py`, with NFS 4 | after | 9.0 | passes |
| `tests/kvm/test_clock.py` | after | 9.0 and 11.3 | passes. Without the flag, on 9.0, the clock was off by 1.2 s |

**Not run:** the other 212 cases of `all-faults`, and any of them on 11.3; the other six scripts on whole machines; the KVM campaign; the scripts for Nova and virtnetworkd; the measurements of writers.
The two scripts on NFS end in aborts, so neither shows a committed move under AppArmor. In the first, the destination had loaded the devices, so both saves work there.
