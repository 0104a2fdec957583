# A pause that costs only what was written

**The problem.** At `f0f4536` both ends read all memory in the pause. With 8 GiB on 8 cores that took the whole
limit, and a guest of 32 GiB never moved. Rehearsals, turns and cuts in the number of moves had grown around that
([large-guests.md](large-guests.md)). Figures here are single runs, made to choose between options.

The new pause rests on one fact about write protection. After a moment with no I/O in flight, whatever writes a page is
reported by some later scan, though not always by the last. [docs/tracking.md](../docs/tracking.md#what-a-pause-leaves-unread)
has the rule. The hard part was to show that the memory has no other way into it.

## The evidence

| option | why, or why not |
|---|---|
| a sealed memfd | Its huge pages follow a machine-wide setting that is off by default; without them, mapping 8 GiB took 610 ms and not 4 ([guest-processes.md](guest-processes.md)). Seals also stop neither `fork` nor `mremap`, nor a mapping made before them |
| `chattr +a` on the tmpfs file, which refuses new shared mappings | It needs a capability that an ordinary user lacks, and then nobody can remove the file. Not built |
| look at `/proc/PID/maps` in the pause | It misses a mapping that was made and removed again |
| **the guest closes its descriptor; seccomp refuses the other ways; inotify sees every open** | chosen |

A process without a descriptor must open the file to get a second mapping, and inotify notes that however brief it is.
What may pin pages is judged by a list of harmless kinds of descriptor, so an unknown kind means a full read. KVM is
not on that list, since we had no hardware on which to try it.

**Other processes.** The first version searched all of `/proc` for each move at each end. With 22 guests on one machine
that was 3% of the daemons' CPU, and it grew with the square of the guests. A write lease answers the same question in one
call, and for every namespace. It cannot see a descriptor that the guest has passed on, so emulated guests may not call
`sendmsg`. QEMU needs that call, so for QEMU and for adopted guests the search remains. The lease is held for two system
calls. A daemon that dies between them leaves its successor waiting up to 45 s for that file.

**A freed page table.** `MADV_DONTNEED` over 2 MiB may free a page table. Linux 7.3 then reports those pages as written. From
our memory of the source, 6.x does not. We could not try it, so the filter refused that call for 1 MiB or more. It now refuses it
altogether ([below](#an-independent-review-of-the-evidence)).

**The destination.** At first a second mapping meant a full read at both ends. In `deep` those two reads share one memory
bus, and without rehearsals the heavy writers had 14 pauses cancelled and 4 moves aborted. But a process that has not run has
not used its mapping, and the kernel can show that: it has had no page fault, and the mapping has no page-table entries.
The destination of such a guest now reads 4,000 to 35,000 pages and not 2 million. Making the emulated guest open its second
mapping only when it first runs would have had the same effect, and was rejected: it shapes the guest to suit the migrator.

## Where the time goes

Separate machines of 8 cores, 2.6 ms apart. Times are milliseconds from the order to pause.

| | scanned | source has read | final pages sent | destination verified | resumed |
|---|---|---|---|---|---|
| a quiet guest of 8 GiB, `fd4a538` | 2 | 4 to 7 | 16 to 25 | 25 to 54 | 43 to 79 |
| the same at `532b7ee`, on other machines | 2 | 3 to 7 | 10 to 19 | 15 to 27 | 26 to 51 |
| one that writes 500 MB/s, `532b7ee` | 3 | 78 | 53 | 88 | 108 |
| 32 GiB, on one busy machine, `b1b0dab` | 4 | 19 | 18 | 39 | 47 |

Reading is no longer the long part. Round trips are. Each of the source's messages waited for a grant from two leaders, which
by counting was 8 of a pause's 13 round trips. The pacer now gets one grant just before the pause. The second row has that, and
also no longer syncs the image in the pause, so the two gains were not measured apart.

## `--verify auto` against `full`

`busy-hosts` has four guests of 8 GiB, on hosts of 8 cores that the guests keep half busy. One run each at `e8eaa3e`, on one idle
machine of 32 cores, with the limit lifted to 1 s for `full`:

| | median pause | worst | pages that a source read in it | drain | CPU |
|---|---|---|---|---|---|
| `auto` | 30 ms | 65 ms | 1,300 to 41,000 | 43.3 s | 400 s |
| `full` | 494 ms | 557 ms | 2,097,152 | 44.0 s | 384 s |

Those four moves ended within two seconds, so their reads shared one memory bus. On separate machines at about `7915806`, with
`full` and the limit of 300 ms, a source's read took 195 to 250 ms or more. One pause that fitted took 280 ms. After 100 s two
guests had moved, and there had been 5 aborts.

`deep`, twice on that idle machine, took 47 and 50 s with no throttling and no aborted move. Its heavy writers paused for 201 to
282 ms, after no and after two cancelled pauses. **It misses its limit of 300 ms**: in both runs a quiet guest paused for 456 or
664 ms. Its root had been sent within 50 ms, so the rest was the handover. We believe that the store was waiting for the disk,
which all hosts of the lab share, but did not show it.

## The policy

`PrecopyPolicy` and `DowntimeBudget` replace `Convergence`, `Rehearsals` and the fractions of the limit that were spread
over three files.

| rule | fate |
|---|---|
| rehearsals, and waiting for a calm moment | deleted. A guest that must be read in full backs off at random after a late pause |
| heavy writers take turns | deleted |
| a brief hard throttle near the end, beside a gentle one | one rule: let the guest write a third of what its move sends. A throttle costs about one round's time however hard it is |
| wait up to 10 s in case other moves are the cause | deleted. It was fitted to hosts that share one disk, and a heavy writer that waits is the tail of its drain |
| hot pages go in every round | they now wait while many cold ones are due. In one run the first four rounds had 927,000 pages, of which by arithmetic about 400,000 were the same hot ones. The gain was not measured alone |
| scan a moving guest for 5% of a core | 1%. At 5% the scans cost a source as much as all its tagging of pages |

The check of all memory begins when the first pass has about as long to go as the check takes, so the uplink does not wait
for it. One that began with the move would leave the pause every page that was written during the whole move.

**Refusing.** A host times a few chunks on one thread, and refuses a guest at once if even that predicts too long a pause. On
hosts that are half busy a full read of 8 GiB took 195 to 250 ms or more, which that sample did not foresee. So a host also
remembers, for a minute, a move that spent four late pauses on reading. Such a guest is refused only after one first pass.

## Is it ever wrong?

`bench/verify-moves` has guests hash their memory at every pause and resume. It was run twice, at `fd4a538` and `9796e96`,
with these results each time:

| guests | moves | read in full | resumed with other memory |
|---|---|---|---|
| emulated, `direct` writes | 1,000 | 0 | 0 |
| emulated, `untracked` writes | 1,000 | all | 0 |
| Linux under QEMU, large reads of a `cache=none` disk | 100 | 0 | 0 |

`evidence_test.cc` tries each known way past tracking on the real kernel. The simulator's guests have reads in flight and
second mappings that come and go. Of 150 seeds, 52 caught trusting only the last scan, 62 skipping the quiet stop, 51 ignoring
a second mapping, and 51 ignoring one that is made at the last moment.

**Wrong guesses.** We expected the emulated guest's direct reads to land late often. Tracking missed one in fewer than one move of ten,
since a read is over in milliseconds. The simulator, and a disk in `test_qemu.py` that holds a read for as long as the test
likes, are the real check of that race. We also expected scanning 32 GiB to be the pause's largest part. On 16 threads it takes 4 ms.

## An independent review of the evidence

The review read the verifier and the switchover, and tried ideas with a small C program on Linux 7.3, with small and with huge
pages. It found three ways past the filter. All need a hypervisor that does something odd, and all are now refused.

| way | what happened | why it had been missed |
|---|---|---|
| write through the second mapping while the device state is loaded, then drop the entry with `MADV_DONTNEED` or `MADV_PAGEOUT` | the mapping had no entries, so it looked unused | faults are counted only before loading, and the tests tried this trick only before loading |
| `truncate` by name, and back to the old size | the bytes became zero. With small pages the scan reported nothing, and inotify saw no open | the filter refused only `ftruncate` |
| `close_range` with `CLOSE_RANGE_UNSHARE` | by reading: a thread keeps the memory's descriptor in a table that `/proc/PID/fd` does not show | the filter refused only `unshare` and `clone` |

**`madvise` now has a list of what is allowed**, in place of a list of what is refused and a limit of 1 MiB. The kernel keeps gaining
kinds of advice. The cost is that a hypervisor's allocator cannot return small free ranges to the kernel; it was not measured.
To count faults during loading too was rejected: loading may fault for harmless reasons, and each would cost a full read after the root is sent.
To watch for `IN_MODIFY` was rejected too, since the daemon's own `fallocate` raises it.

A descriptor that could not be examined counted as harmless unless the error was `EACCES`. Any error but "closed" is now a doubt.

**What held.** A scan reported a written page after `MADV_PAGEOUT`, `MADV_DONTNEED`, `MADV_COLLAPSE` and `mprotect`, and after
the process had closed its userfaultfd and registered a new one. Linux 7.3 refused to register the mapping again in a mode without
write protection. By reading alone, a cancelled pause, a failed scan, a scan during hashing and a second move lose no report.
Swap and older kernels were not tried.

**`--verify full` was weaker than `auto` in one place.** A destination without evidence reads all memory *before* it loads the
device state, and then trusted tracking alone. So it missed a `pwrite`, or a write through a second mapping, during loading. Always
to read afterwards would put the two ends' reads one after the other, for every guest under KVM. The destination now looks at its
process before and after loading, and reads again only if that has a descriptor of the memory or has used a second mapping.
That was not enough: it must also read afterwards if [anything may pin pages](kvm-lab.md#a-bug-at-the-destination).
[docs/tracking.md](../docs/tracking.md#what-a-pause-leaves-unread) states the limits that remain.
