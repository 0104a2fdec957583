# Three independent checks of 0.3.0 before its release

Three models that had written none of the code tested commit `84bc1e2d` for an hour each, with the unchanged programs, on three cores each.
Each find had a script and a control. [bugs/](bugs/README.md) has those that are fixed, and [the known issues](../docs/known-issues.md) the rest.

## Local disks: 13 finds

Four guests wrote and flushed while hosts were killed, frozen, filled and powered off. In 84 rounds there were 302 moves and 222,286 flushed writes, and 84 whole disks were read.
No write was lost, no stale copy booted, and no guest ran twice. The finds all came from aimed cases:

| kind | finds |
|---|---|
| the last copy was deleted | a dead host returned with an empty disk, at either end |
| a stale disk booted | the owner replaced a disk before the commit; a transient domain was given back; `vm settle --all` after a restore |
| a change went unseen | a base was replaced at the destination; a write to the destination's copy; a restarted source read no disk |
| a domain could not start or move | a disk was removed in mid-copy; a merged snapshot; virtlockd; the source's long check; a transient domain's `vm settle` |

D10 to D12 held: in five runs, about 61 MiB crossed for 60 distinct ones, at up to 0.967 of the cap. Nova, XFS, real I/O errors and damage on the wire were not tried.

## The data path: 5 finds

None was wrong memory, or a guest that was killed or doubled. What held: 169 rounds of kills and freezes aimed at the pause, 61 of them with hashes of all memory; 21 rounds of eight domains with freezes of up to 43 s; 24 audited drains with faults; and about 70 kinds of domain, 16 of them also between QEMU 7.2 and 10.
KVM, a TPM, SELinux, NUMA hosts, a spilled cache and large guests were not tried.

## The record: 9 finds

Four records, two on libvirt 11.3, took 53 minutes: 21,651 requests, 3,017 commands of owners, 279 faults, 817 commits and 461 aborts. No guest was corrupted, doubled or lost, and no cap was passed.
One record moved nothing after 280 s, since the store had outgrown its caps.

| objections | what they are |
|---|---|
| 8 | a destroy or suspend at the source in the pause, which are known issues |
| 4 | `vm move` exited with 0 though a guest had left its target again |
| 4 | pauses of 451 to 606 ms for a limit of 300, on saturated cores. That the load caused them was not shown |
| 3 | a drain named nothing that it waited for, while its coordinator was killed every 4 s |

Local disks, Nova, upgrades, certificates, metrics, fast writers and Linux guests were not in those records.

## The checks of the fixes

Three more models then read the fixes, and tried to break them for about half an hour each. They found nine bugs in them, which were fixed in turn, and three more leads in Nova's driver, on its records alone.
Among them were a guest that was resumed against another host's lease, lost autostarts, and `vm settle --discard` naming stale disks. One changed test had become less strict, and has its old assertions again.
Not run on the real system: an upgrade from 0.2.0's programs, the store's restores and removals, a real I/O error, and the watch for writes to an arriving disk.

## Leads that nobody has followed

Those marked * were seen once or twice. The rest were only read.

- After a change of coordinator, `host forget --has-left` does not see a silent host's running domains.
- A return omits the guests of a host that was renamed, or carried to another rack.
- A roll that stops between its two checks of safety awaits a reboot, though its command never ran.
- A repeated `drains resume` or `set-cap`, after a lost reply, can undo a colleague's change.
- The store's majority is not checked for two members that cannot reach each other.
- The source's last check of a qcow2 disk excuses a whole run of differing chunks if one cluster in it is free.
- \* After a restore of the store, hidden copies of disks stay for over 100 s, and so did a placeholder's definition.
- \* A drain's "Sent" leaves out the disks of shut-off domains.
- \* Refused: a backing name with `../`, an optional ISO, a path with `//`. A domain with an empty disk and one of 512 bytes aborts again and again.
- \* On QEMU 10, a preallocated virtio-mem device gave three late pauses. `virsh migrate` failed there too.
- `store remove` with a mistyped name removes a seat that has no name. A certificate's old date of expiry may cut a connection in mid-move.
- `.old` disks may be deleted after a migration by hand to a host that then dies. A proxy's passing 404 may make Nova's repair skip a port.
- \* After Nova's own block migration, a guest's check of its ephemeral disk failed. The cause may be Nova's base files, which differ by host. The stock driver was not compared.
