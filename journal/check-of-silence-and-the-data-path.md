# An independent check of silence and the data path

Sockets and tables had moved to worker threads, sweeps had begun to trail the first pass, moves had begun to wait out silence, and the save of a domain's devices had changed.
A tester who wrote none of it read those changes, and then ran them under faults, on libvirt 9.0 with software emulation. The machine was shared, so nothing here measures speed.

**No guest changed or ran twice, and no second was over the cap.** One bug of the system was found, and is fixed. Four objections were the checks' own, and two of their causes remain.

## What ran

| commit | run | result |
|---|---|---|
| 5ea23313 | the checker's `domains`, seed 101: calm, dead daemons, restarts of libvirtd, and everything | 2 objections, of one cause |
| 5ea23313 | its `fleets`, seed 103: silences of 6 to 40 s, and dead daemons | none |
| 80b558e1 | its `fleets`, seed 104: such silences, and everything | 3 objections |
| 5ea23313 | 3 labs of four domains, one with 1,400 MiB in use, at 1 or 8 Gbps | drained, audit passed |
| 80b558e1 | 1 such lab at 8 Gbps, and 3 of four domains of 384 MiB at 1 Gbps | drained, audit passed |
| 80b558e1 | 24 emulated guests at 20 Mbps, with a rack cut off for 28 s | drained, audit passed |

The three records have 15,395 requests, 27 drains, 59 faults and 170 commits, at a cap of 10 Mbps. Each of the eight labs had `--witness`, and two or three random faults: kills, freezes, partitions and restarts of libvirtd.
Four had `--compress off`, which makes every first pull a large one. Whether the others chose a cheap codec was not observed. The silences and the labs' faults came from scratch programs.

## The verdicts

| promise | verdict |
|---|---|
| 1. Byte for byte | Held: every resume in the labs had the memory of its pause |
| 2. One outcome, one place | Held |
| 3. Always runnable | Held. Each domain that a loss of power had stopped could be started |
| 4. Committed is saved | Only in part: the store had each moved definition. No loss of power was aimed at a commit |
| 5. At most once | Held: the audits found no duplicate that a report had not counted |
| 6. Under the cap | Held, also as partitions healed. At 1 and 8 Gbps the cores set the speed, so those labs say little |

The page cache's holder has only its two files and its sockets open, in a folder that only root can enter. After SIGTERM, the next daemon took an isolated tenant's cache over, and nothing was reported as resent.
When a drain was cancelled while the daemon was down, the holder ended once that was back, and left no socket.

## What was found

| what | whose fault | state |
|---|---|---|
| [Early pages counted towards `daemon_memory`](bugs/early-pages-exceed-daemon-memory.md). With 300 MiB and a slow start of QEMU, five of five moves of a 2 GiB domain aborted. With 2 GiB it moved | the system's | Fixed. At 80b558e1 it moves with no abort |
| [Pages that were never kept](bugs/audit-finds-pages-that-no-mirror-kept.md), in `all-faults` | the audit's | Fixed, with a unit test. That case was not run again |
| A paused QEMU stays at the destination of an owner's `virsh migrate`, whose source's libvirtd was killed. It does so with no `gangwayd` at either end too | libvirt's | The checker now excuses it |
| "dom-6 is running, not shut off as `managedsave` left it". It had autostart, and its host rebooted, so libvirt restored it | the checker's, which does not take that for an autostart | Open |
| "Called safe, and vm list has dom-2 there", and "not healthy". Domains without autostart had gone down with their hosts, and were listed as `stopped`, as [recovery.md](../docs/recovery.md#what-vm-list-says) says | the checker's, which does not know that such a domain is listed | Open |

## The changed tests

These were read, and not run.

- `test_nonsense_crashes_no_daemon_and_harms_no_guest` is as strict for real guests. The host that may report losses runs none of them, and all four must still pass the audit.
- The line that left `test_domain_memory.py` looked for a message that needed a channel, and that domain has none. The test's proof is the silent monitor, which stays.
- c71fb00f and 29d01630 removed no assertion. The first takes a third of the simulator's throttled cases for a silence, so fewer seeds kill a daemon or cancel there.

Not run: KVM and the flag for its clock, a QEMU that dies before Finish, libvirt 11.3, a spilled cache, local disks, and the checker's other runs.
