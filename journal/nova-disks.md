# Nova's instances with local disks

**The problem.** [Local disks](running-disks.md) moved only for plain libvirt. Nova's block migration makes files at the destination and deletes files at both ends, by its own idea of the outcome. All of this was read in the source of Nova 26, 31 and 34.

## What Nova makes at the destination

It makes the folder, `disk.info`, an empty image for each disk, the bases from Glance, and a copy of an ISO config drive through ssh. Gangway never replaces a file, and the last two would pass the cap.

| option | why not, or why |
|---|---|
| The driver names the empty disks, and Gangway may replace just those | It is an exception to the one rule that protects a strange disk |
| The driver deletes them again | The bases and the config drive still pass the cap. Nova also touches each base, which aborts the other moves that use it |
| **Nova is told for that one call that block storage is shared** | It then makes only the folder and `disk.info`. Gangway brings the rest as for any domain, with no new rule. Chosen |

The price: a source can put a base into the destination's image cache. Nova's hosts already trust each other that far.

The first drain failed in `_fetch_instance_kernel_ramdisk`. Debian's Nova 26 checks a kernel there as if it were a disk, and refuses it. The driver fetches it as Nova does at a start.

## The bases of ephemeral and swap disks

Each host makes its own with mkfs, so one name has other bytes on each. Other guests use the destination's.

| option | why not, or why |
|---|---|
| Refuse a destination whose base differs | That is nearly every host |
| Bring the base under another name | The image's header would have to change, and Nova's cache would not know that the file is in use |
| **Merge the base into the disk first, with QEMU's `block-stream`** | The disk then stands alone, which Nova accepts. Chosen |

QEMU 7.2 reads the base's holes too: 24 s for an empty ext4 of 20 GiB on a busy machine, which left 18 MiB. So 100 GB could outlast a drain's 120 s of patience. The driver reports the merge's progress, which the watchdog counts as work. Any order for the instance ends the merge.
If a base is not merged for any reason, the move compares the two and refuses.

## What Nova deletes

| where | Nova's way | danger |
|---|---|---|
| the source, on completion | the whole folder | It has the `.old` copies, and the `.kept` ones of a failed last check. After the outcome `unknown` it may have the only disk |
| the destination, on a rollback | the whole folder and the domain, on a message that waits in a queue | The message can come before `gangwayd` has settled, or after the next attempt has succeeded. It also deletes a folder that was there before, which is why the preparation failed |

The first idea was to guard that message. But no guard covers a source that never sends it, and the leftover folder then blocks that host for good.
So Gangway's rollbacks send none. The destination notes each folder before Nova makes it, and removes it once the migration has ended, the ledger has no move, and the instance is elsewhere.

Both ends use one function, which **deletes no disk**. A loser's disks have lost their names by then, so a folder that still has one stays. Spare copies go one folder up, where they expire as usual.
That rule needs no outcome, and so holds for `unknown` too. Nova completes only after the source has settled, which is after its last check.

## What the review found

| find | change |
|---|---|
| Nova's image cache deleted a base that Gangway had just brought, since its instance was still the source's. Its passes also touch each base, which aborted moves | No pass runs while the host has a note of a folder. Touching an old base at the preparation, the first design, could not cover a base that came later |
| A completion that failed left the source's folder for good | The source notes its folder too |
| After `vm settle` had chosen the destination, an evacuation gave the instance blank disks on a third host | Only an evacuation to the host that has the disks is allowed, and it uses them. Completing the migration instead was not possible: its bindings and attachments have gone by then |
| The rollback of Nova's own migration deleted such a folder | It leaves a folder that Gangway has used |

## Refused, since they were not tried

A vfat config drive (the lab's kernel cannot mount one), LVM, a written file outside the instance's folder, and stopped instances.
[nova-campaign.md](nova-campaign.md) has what has run.
