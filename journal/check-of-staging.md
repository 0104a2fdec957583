# An independent check of staging

Staging, rolls that stage and the moving of definitions were new. Grants asked ahead, wider connections and the refusal after three late pauses had changed
every drain. A model that wrote none of this checked it on libvirt's domains, and reviewed the tests that changed with it. Their promises are groups M to O of
[the list](../tests/checker/PROMISE-LIST.md).

**No guest changed, ran twice or lost its definition, and no second was over the cap.** One finding stays open:
a command at the source just after a definition's handover is lost, with an event.

## The method

It is that of [the last check](check-of-the-fast-drain.md), whose recorder and judge were extended. Both are scratch programs, and are not in the repository.
Seven drains in ten are staged first. Faults strike during the staging, between it and the drain, and in staged and plain drains.
In the runs with random faults, three shut-off domains are edited while `--move-definitions` moves them. A new kind of run has tight pause limits and slowed daemons.

| promise | the judge's new rule |
|---|---|
| M1 | In a staging no guest pauses. It leaves no second QEMU, move file or cordon |
| M3 | The drain has the staging's id. The logs of arrivals are counted across both |
| M4 | From 1.5 s after its command, no second is over the staging's own cap |
| M6 | After each drain, no vault has a page |
| N1, N2 | A shut-off domain is on the one host that the report names, has its last title, and starts |
| N3 | By its own log, no domain stops in vain a fourth time, and none is refused for that before the third |

The judge objected to each of 20 lies that were planted in one record.

## What ran

The programs were those of 9adddbac (three labs), f6fff927 (three), and f6fff927 with the daemon that a6397ec7 was committed from (two).
Four labs had libvirt 9.0, and four had 11.3. The first three ran at a load of 140 to 480 on 32 cores, so nothing here measures speed.

| | |
|---|---|
| requests to Gangway, and commands to libvirt | 5,198 and 1,283 |
| gangs of all kinds, of which staged | 46, 17 |
| failures, of which losses of power or of a disk | 74, 16 |
| slow disks, links and daemons | 31 |
| moves committed and aborted, and definitions moved | 217, 156 and 9 |
| resumes compared, all equal | 561 |
| pages that crossed, and that crossed again | 3,968,027 and 91,857 |
| resends reported | 86,627. The other 5,230 are the second finding |
| the fullest second of a drain, and of a staging | 99% of the cap, both |
| domains refused as stopped in vain | 7, each after exactly three stops |

Seven more labs ran chosen cases. Apart from the findings, all of these held:

- A staging was adopted halfway, paused, sent to another rack, repeated after its rack was wiped, and left to expire. Its guests were restarted and moved,
  its holder was drained, its source was dead, and its `staging_disk` was too small. Without a failure no page crossed twice.
- A roll staged its next rack, lost its coordinator and its holder's disk meanwhile, and was cancelled.
- Shut-off domains had checkpoints, snapshots, passwords, odd names, twins and missing disks. Each arrived unchanged or stayed. All 22 that were started in mid-move refused to start.

## Findings

| finding | outcome |
|---|---|
| **`virsh undefine` during `--move-definitions` was undone in silence.** Of 24 commands that succeeded at the source in mid-move, 11 were lost. The 4 undefines among them had no event | a6397ec7 looks again before the handover, and reports a later undefine. With it, on an idle machine, 18 of 54 were lost, each with an event. That is a known issue |
| **A staging that is cancelled never counts its resends.** After a holder lost power, 5,230 pages crossed twice. Its last report had 0 resent, and no `uncounted_racks`. By the code, so does one that expires | It now [counts them as a drain does](staging.md#counting-resends). Every adopted staging's count was exact |
| A `staging_disk` of 25.2 MB took 29.6 MB, since a log allocates ahead | The document now says so |
| With fewer than `copies` uncordoned hosts in the staged rack, the drain went to another, and used no staged page | A domain now follows its pages. An emulated guest cannot, and is listed as not staged |

One objection was the judge's own fault. A QEMU got the process id of an earlier one of its guest, so the judge took it for dead and blamed `vm list`.
libvirt had it running throughout. The judge was mended, and the recorder now has process ids of its own.

## The review of changed tests

It covered what was changed or deleted in `tests/` and `lab/gangway_lab` from fadf5713 to be901ac3, by reading alone. No seed or timeout was loosened.

| test | change | outcome |
|---|---|---|
| the audit of pages | One frozen host excused a short count, even of a synced batch, and with no bound if a source was struck | Narrowed in be901ac3. It is still one excuse more than before |
| the checker's rule E11 | It excused an unseen end of a pause for emulated guests too | Narrowed to domains in 765919d5 |
| `holders()` | It hid a leak of idle anchors | Tested again in 765919d5 |
| `test_libvirt_faults.py` | It restarted a crashed libvirtd of any version | Only 9.0, from f9ff5118 |
| `test_nova.py` | It took any failure of its first drain, and had lost the refusal without the driver | Both mended in 3107083e. That pauses the instance for Nova's own migration, which is weaker |
| `test_a_maintenance_window` | It takes any redirect, with no sign of a slow host | Weaker, and left so |
| `overload_test.cc` | A cut to one move needs short cores, and one equality became a bound | Follows the design |
| three tests of `daemon_memory`, and that of nonsense | They have the least value that is now allowed, or larger guests | Same assertions |

The checker's rule 37 was changed as a part of this check, to follow the refusal after three late pauses. So that change had no independent review.

## Not checked

- Nova, hardware KVM, TPMs, UEFI variables and emulated guests were in no run. An isolated tenant was in one, which did not judge its isolation. Nor was encryption judged.
- The lab's links have no delay, so grants asked ahead met only short paths. The fullest seconds at 99% were under caps of at most 1 Gbps.
- No run drew a corrupted staged page, a stale disk or a random roll. Only one filled a disk.
- QEMU's switchover-ack, pauses cancelled before the root and retries on the same destination had no case of their own.
- Groups M to O have no rule in `tests/checker`, but for N3.
