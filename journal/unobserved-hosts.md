# Hosts that ran unobserved

A restart elsewhere rests on what the host last reported: the domain's definition, and that its guard was in place. A host can run on after that report, with its daemon down or cut off.

## The signs

| sign | covers | what it misses |
|---|---|---|
| the host ended its connection, which a loss of power never does | a daemon that dies or is stopped, at once and without a probe | a host that is cut off from its own rack too; a rack's only daemon that ends while no coordinator hears it |
| the host told its rack that it has a change, and cannot reach the store | a store that is down, and a rack that is cut off, if another host of the rack lives on | the few seconds until the call to the store has failed |
| the probe says "on", or the host's address answers, after 10 s of silence | a host that is cut off, or whose daemon hangs | the first 10 to 20 s; a host that is cut off, if there is no probe; any time without a coordinator |
| a mark beside the disks, which the daemon writes when it has not published a change within 0.1 s | every change, however the host is cut off, and without a probe | the last 0.3 s; a daemon that is down, or has not reached the store since it took the domain up or started; a host that has lost its storage too; disks that are not files |
| a newer qcow2 image near the disk names it as its backing file | the usual snapshot, however it was missed | an overlay on another file system, or beyond the nearest 20,000 files or 2 s; every other change |

The 10 s are there because a probe may say "on" for some seconds after the power has gone. Without them a plain loss of power would sometimes restart nothing.
The probe's sign costs availability: after a host has hung with its power on, its domains need `gangway vm reboot`. To the control hosts, that host looks just like one that was cut off and changed.

## What no sign can show

Take two histories. In the first, a host loses power at some moment. In the second it is cut off at that moment, its daemon dies or its storage is cut off too, an administrator changes a definition on its own disk, and it loses power before the probe is next asked.
Every other host gets the same packets in both, the probe gives the same answers, and an idle guest leaves the same bytes on shared storage. So Gangway does the same in both. It must restart the domain in the first, and so does in the second.

The same holds for a probe that goes wrong after its last trial. A host that is cut off, and of which the probe says "off", sends the others what a host without power does. QEMU's lock still keeps a second copy from a disk that is a file.

Only the host itself could make the histories differ, by refusing changes, or by stopping its guests, whenever it is cut off. libvirt has no hook for a change of definition, and the second would turn every partition into an outage.

Two things lie outside this argument:

- **The histories need not be told apart if the host mends itself.** A hook that was removed is put back by the next boot, before libvirtd starts. A second hook and spare notes come from outside `/etc/libvirt`.
- **A change that leaves bytes on shared storage is not the same history.** The last two signs are such bytes. libvirt runs no hook for a snapshot, a block job or a new definition, so only the daemon can write the mark, and only afterwards.

## What was not taken

- **A file beside the disks, which the daemon renews.** It stops at a loss of power as it does when the daemon dies, so it shows no more than the mark does.
- **Searching other file systems for an overlay.** One mount that hangs would stop every restart.
- **Waiting for an administrator after any loss that could hide a change.** By the argument above that is every loss. `restart_domains = false` does it.
- **Clearing libvirt's autostart while a domain is a guest.** The guard would then need no hook. But `virsh dominfo` would be wrong, an administrator could no longer switch autostart off, and `virsh start` would still need the hook.
- **Treating a disk that was written after the host's last word as a sign.** An overlay stops those very writes, and the clocks are another machine's.

## A definition that is returned or settled

Gangway no longer restarts domains, but `host confirm-off` and `vm settle` still leave a domain with the definition of its move. A check with real domains took a snapshot at the destination, cut its power, and started the returned domain: it wrote into the base image. There was only a warning.

| option | outcome |
|---|---|
| ask for every disk after every such loss | It covers every change. But the administrator knows no more than the storage shows, and would learn to paste the old names |
| undefine the returned domain if there is a sign | Only an event would tell of it, and libvirt may delete its TPM's state |
| **keep its move file if there is a sign** | Chosen. libvirt refuses to start it, `vm list` and `status` show it, and `vm settle --disk` ends that |

The signs are a qcow2 image in the directory of one of its disks that has a written disk in its chain, and a backing file that is newer than its overlay. The old search also weighed each overlay's age and remembered the idle ones, in 280 lines, since a false alarm stopped an automatic restart. Now an administrator is at work anyway, so any overlay counts.
An overlay elsewhere and a block copy leave nothing beside the disks. The first has a test that is expected to fail.

## A daemon and a QEMU that both die in Finish

The source's paused copy cannot be resumed then. libvirtd ends Finish without its caller, and a `virsh resume` that waits for the job runs next. So a QEMU that died in Finish, and one that ran, wrote to its disk and then died, leave the next daemon the same note and a domain that is shut off. Memory from before such a write would corrupt the disk.
The source may have its guest back only on proof that nobody resumed the new copy, and that nobody migrated it on. Otherwise the domain is treated as any whose QEMU has crashed.

| proof | outcome |
|---|---|
| libvirt's status file | enough until Finish has ended. Afterwards it reads the same before and after a resume and a suspend |
| a token as the lock state of Prepare's cookie, which libvirt drops at any resume | an onward migration whose client dies before Confirm leaves it in place, so the guest could run twice. Not built |
| the anchor closes the latch as soon as the daemon has died | it comes too late if QEMU dies at the same time. Not built |
| **libvirt's events, on a connection that nobody reads** | chosen |

QEMU writes `RESUME` to its monitor before a processor runs, and `MIGRATION_PASS` before it sends a page. libvirtd queues both ahead of its own event for QEMU's end.
So a record that reaches that last event without them is complete. The daemon never reads that socket, so it cannot take an event with it as it dies. A shell shares the socket, and copies it to a file from then on.
It costs each arrival one connection and one shell, outside the pause. A libvirtd that dies closes the connection, and the record then proves nothing. `test_domain_arrivals.py` holds Finish at a relay and kills both.
