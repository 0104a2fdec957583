# Local disks in the lab

**The problem.** Gangway is to move local disks, and a mistake there destroys data that nobody can recompute. So the audit came first.
It must find one lost write among thousands, also after a loss of power, when the guest has forgotten what it wrote.

## Who knows what a disk must hold

A disk's writes are a series that follows from its spec. After each flush the guest prints its count on its console, which no fault strikes.
[The lab's README](../lab/README.md#how-local-disks-are-checked) has the three checks that use this count.

| option | why not |
|---|---|
| Only the guest reads its writes back at the end | A rebooted guest knows nothing, and a stale copy agrees with itself. A hot block is soon overwritten, which hides its loss. Bases and holes go unchecked |
| Compare the two ends' files | The guest writes on at the destination, and the source may be lost |
| A commit record on the disk, with each flush | It would add 4 KiB every 10 ms, which is twice what most guests of `local-disks` write |
| The guest reads all of its disk | Under emulation that is slow, and a shut-off domain cannot do it |
| Pass the disks' specs on the kernel's command line | It has 2,048 bytes, and the memory's spec is there already. So the spec is the disk's first block |

The lab reads the files through `qemu-img map` while the guest runs. It takes the count before the map, so any cluster that is allocated later has only writes that may be missing.
It reads a wrong block three times, since a read may overlap a write.

## What was planted

`tests/e2e/test_lab_disks.py` has each case.

| planted | found by |
|---|---|
| the first write is taken back, and all later ones stay | the lab's read, which names that one write; and the guest's |
| an older copy of a qcow2 file, after a loss of power | the lab's read while the host is off. After the boot the guest writes the lost part again, and only its count at the boot still shows it |
| five other bytes in the base; old data in a hole; no file | the lab's read |

## `virsh migrate`

`compare` does what Nova does: it makes empty files at the destination, and gives `--copy-storage-inc`. A missing base goes first, over plain TCP, once into each rack. All of that is timed.

One run had one guest of each table of `local-disks`, with 1.09 GB of disks, on libvirt 11.3 and two cores of a busy machine. At 2 Gbps it took 9.0 s and sent 1.33 GB, and its audit passed.
That shows only that it works. The whole scenario has not been run, and virsh's settings have not been tuned for it.

## The rate of writes

At first each turn earned 10 ms of writes, however long it took. Beside the writer of its memory, an emulated guest then reached 6.5 of its 10 MB/s.
A turn now earns the time that has passed, up to 50 ms, and the same guest reached 8.9 MB/s. Each figure is from 10 s on a busy machine.

## Known gaps

- Runs of a pool lie at multiples of 64 KiB, so an index of such chunks finds all that the floor does. Real images share less at that size.
- The guest neither discards nor zeroes blocks.
- `disk-full`, `slow-disk`, `wipe` and `stale-disk` do not strike these files.
