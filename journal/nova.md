# Moving Nova's instances

Gangway refused every instance of OpenStack, and one guest that stays keeps a rack on. Nova, Placement, Neutron and Cinder each record an
instance's host, and only Nova can connect its ports and volumes at another. [The design note](../docs/nova-design.md) says what was built.

## Where to join Nova

A prototype tried each of these on Nova 26.2.2, mostly once.

| option | result |
|---|---|
| a driver that replaces only libvirt's migrate call | Nova's monitor declared success before the ledger had. A forced completion left the guest paused |
| the same, with the job's progress and its abort | after a restart of nova-compute, Nova had the guest at its source, and a hard reboot started a second copy |
| a proxy for libvirt's socket | a restart of the proxy left the record at the source, in ERROR |
| a proxy for the migration's stream | libvirt holds the domain's job by then, and a move needs its own |
| **a driver that replaces `live_migration()`, and with it the monitor** | right after each crash that was tried |

## Choices

- **The coordinator calls Nova, not a hook.** Hooks would need an administrator's password on each host, and have 45 s.
- **One migration for each attempt, and no redirects.** In the prototype, a second tap within one migration had no network. The price is
  Nova's 7 to 12 s for each retry, and a slow destination keeps the moves that are prepared for it.
- **Two records.** The store's keeps the hosts unsafe and outlasts a coordinator. The source's tells the driver its outcome, and is written
  before the move file goes. With the store's alone, Nova's own migrations would depend on Gangway's control hosts.
- **A withdrawn claim stays until Nova's migration has ended.** Nova's message can wait in its queue for as long as nova-compute is down.
  It would then find no claim, and Nova would migrate the guest itself, past the cap.
- **Nova's XML replaces the offer, and is not given to the move's Begin.** Begin returns what it is given, which would blind the comparison
  by which a move notices a new device. One more Begin, which leaves no job, has libvirt compare the hardware of the two.
- **The destination's driver says what the XML may use.** The prototype needed entries in `guests.allow` that opened every tap and block device to any source.
- **"Has the driver" is a need**, like a CPU. So plans, the dry run and the doctor name a host without it, and no record has a new flag.
- **A cordon's only record in Nova is its reason.** No list of services can be lost or be out of date.
- **Placement's classes and anti-affinity are one mechanism**, stocks that a guest takes from its host. Placement's candidates for one
  instance would not do, since a plan gives a host many.
- **An instance stays in its availability zone** unless the drain may use no host there. Left to Nova's refusals, one that was tied to its zone
  took 37 s to rule out two hosts. In a fleet that would stall the drain. Other rules of Nova's scheduler, such as aggregates and traits, are still learned that way.
- **Boost.Beast and Boost.URL**, not libcurl: the project has them, and a call takes none of the disks' threads.

Rejected: letting the destination finish whenever the source's driver is silent. A driver that is only slow would work on the same records.

## What it costs

Three guests of 192 MiB, each with a port and a volume, at 500 Mbps, on a machine at a load of about 50. Each figure is from one run, read from progress lines 2 s apart.

| | Nova prepares | the moves | Nova completes | in all |
|---|---|---|---|---|
| `gangway drain` | 9 s | 2 to 3 s | 4 s | 16.0 s |
| `gangway uncordon --return` | 7 s | 2 to 3 s | 4 s | 13.7 s |

Asking ahead overlaps all but the first preparation and the last completion with other moves. So a drain's bound is its floor plus those two.
The 16 instances that a rack asks ahead are reasoned from the target: 8.5 moves a second from two racks of 32 hosts, for 7 s, are 30 a rack, and two for each host give 64. No other number was tried.
The prototype measured 5.3 CPU seconds of OpenStack's services for each move, so that rate would take 45 of their cores. It has not been run.

Without a `[nova]` there is no socket, task or call, and a step of the coordinator tests a pointer.

## Also tried on that cloud, once each

| case | result |
|---|---|
| a device is plugged in mid-move (libvirt 9.0) | that attempt aborts, and the next one moves the guest |
| the drain is cancelled while Nova prepares (libvirt 11.3, like the next two) | Nova rolls all three back within 10 s, and a new drain waits for that |
| the coordinator is killed while Nova prepares | its successor uses the prepared migrations. Nova failed to plug one port, and that guest's second migration worked |
| `gangway stage`, then the drain | 1.2 MB cross, and the drain takes 12.1 s, nearly all of it Nova's |

In one drain, three of five first attempts aborted with "the domain has changed". A description had the time of its base image, as proof that its host
can read that, and Nova touches the image for each migration. A Nova instance needs no such proof, and no longer has it. With the image touched
every 0.4 s, one move in one aborted before that change, and none in five after it.

## What the fault campaign changed here

At first the ledger refused an evacuation only while the guest might run elsewhere. That prevents a second copy, but is not enough: an evacuation
during Nova's preparation or rollback took ports and volumes that the migration still held, and the instance ended in ERROR. It is now refused until the migration has ended.

## Not covered

The simulator has no Nova.

## Instances that Nova itself brings

A rack was called safe while Nova was still building an instance there, since libvirt did not have it yet. A migration, a resize, an unshelving and an evacuation do the same.
Each has an allocation in Placement first.

| rule | |
|---|---|
| no instance on the host has a task | misses all that Nova still has on another host, or on none |
| the host has no allocation | never true with a stopped instance, or with an allocation that Nova has leaked |
| **no allocation's instance has a task** | chosen. An empty host costs one call. A migration's allocation stands for its instance |

Placement is read after Nova knows of the cordon, and before libvirt is asked. So an instance is seen by one of the two, unless the scheduler has chosen its host and not yet claimed it.
No call shows such a choice, and to wait for every unplaced instance would let any tenant hold up every drain. So the host refuses the instance. That costs one call to the ledger for each arrival, which waits up to 10 s while the control hosts are down.

Reading the code showed a second fault. A verdict was removed with its drain, twenty drains later, even if Nova did not agree yet. Nova could then be told that a guest had stayed. The verdict now waits for Nova.

## The cap

The coordinator's calls to OpenStack were outside the cap. Each has a connection of its own, which a look every 25 ms can miss. So the client reads the kernel's counters as each call ends, and they are charged with the store's traffic.
That let a large reply pass the cap. A control host in a rack now reads replies through a small TCP window, and asks its leader for each part. That costs a round trip for each 16 to 32 KiB. It was [measured on a real cloud](nova-campaign.md) later.
