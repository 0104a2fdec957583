# An independent check of the fast drain

The work on speed touched every promise. A domain's pages stay in a cache with no mirror, they arrive before its QEMU has started,
the steps of its pause overlap, its autostart is parked, and a new leader grants more of the cap. A model that wrote none of this
checked it, and reviewed the tests that changed with it.

**On the final code, 4307ef3a, no rule objected.** One finding stays open: a low `daemon_memory` breaks promise 5.

## The method

A lab has three racks of libvirt hosts and three control hosts. Its domains are Linux guests that write and check their memory, and
tiny ones. Clients give `drain`, `vm move`, `uncordon --return` and `roll` in a random order. Others keep listing, editing titles and
autostart, and giving `vm settle`. Each request is recorded with its answer and its times. Those edits abort many moves.

| kind of run | what happens |
|---|---|
| faults | Daemons and libvirtds are killed. Daemons are frozen, and hosts are cut off or lose power. A member of the store comes back with an old or empty disk. Each fault strikes an end of a move, a holder, a leader, the coordinator, the store, a rack or everything: at the first pages, at one of four moments around the pause, or at random. An eager manager tries `virsh start` on whatever is shut off. Two more domains write to disks, and two have no disk whose lock could hide a second copy |
| cap | Under 60 or 120 Mbps, leaders, sources, holders, the coordinator and racks fail again and again. At 120 Mbps a second drain overlaps |
| slow | Nothing fails. Hosts are full, disks write 3 or 10 MB/s or sync slowly, and links and daemons are slowed. The drain is paused and resumed, and destinations are cordoned. The cap is 8 Gbps |

A separate judge, which shares no code with Gangway or its lab, holds the record against what the guests and the kernel saw.

| promise | rule |
|---|---|
| 1 | The SHA-256 of all RAM at each resume equals that at the pause. No guest's own check fails |
| 2 | No two runs of a guest overlap, no older copy runs, and no outcome changes or goes |
| 3, K1 to K3 | A domain boots only after a loss of power. After each round it runs on one host, which alone has its definition, with the last title and autostart that were acknowledged |
| 4, K4 | A rack that is called safe has no QEMU, move file or unreported definition. A committed domain's definition can be read, also after losses of power |
| 5 | By the logs of arrivals, no page crosses twice without a failure, none is zero, and each repeat is reported |
| 6 | By the kernel's counters, no second on any uplink is over the cap |
| K5, K6, L1 to L4 | Lists and exit statuses agree with the QEMUs. A roll's command runs once for each rack, while nothing runs there |

The judge objected to each of 15 lies that were planted in one record. The recorder and the judge were scratch programs, and are not in the repository.

## What ran

The machine was shared, with a load of 60 to 320 on 32 cores. So nothing here measures speed, and pauses were not held to a limit.

| | 1611cdcc, a0740526 and e1f7d92d | 4307ef3a |
|---|---|---|
| labs, on libvirt 9.0 and on 11.3 | 6 and 9 | 3 and 2 |
| requests to Gangway, and commands to libvirt | 11,013 and 2,393 | 2,511 and 519 |
| drains of all kinds | 91 | 30 |
| failures, of which losses of power | 132, 41 | 37, 8 |
| slow disks, links and daemons | 65 | 18 |
| moves committed, and aborted | 593 and 721 | 221 and 156 |
| resumes compared, all equal | 1,562 | 531 |
| pages that crossed | 10,599,037 | 3,408,214 |
| pages that crossed again | 337,035 | 128,863 |
| resends reported | 336,996 | 128,863 |
| the fullest second, as a share of the cap | 98% | 99% |

The 39 repeats that are not among the resends were in the run with 192 MiB below, which also reported pages lost in flight. Every other run's count was exact.
With the default `daemon_memory` or 1 GiB, the slow runs brought 5.1 million pages in and none twice, while caches spilled up to 646 MB.

`tests/checker/promises` also made its runs `aimed-domains` and `upset-domains` on 1611cdcc, with seed 21: 12,306 requests, 17 drains,
86 faults, 89 commits, and no objection. Its run `fleets` was stopped in its last round to free the machine, and was not judged.

## Findings

| finding | outcome |
|---|---|
| **With a low `daemon_memory`, pages cross again although nothing fails.** With slow disks the daemon passes its limit, and disconnects honest sources, mirrors and leaders. At 192 MiB, 63,136 pages crossed again, and the drain gave up although the disks had recovered. At 320 MiB, three drains ended with 30,405 resends | [Fixed later](daemon-memory.md). Leaving the cache out of that limit only made it rarer. On e1f7d92d a test showed the defect at 64, 96 and 128 MiB, and not at 192 MiB or the default, in one run each |
| `uncordon --return` brought all five guests home, yet exited with 3 and named nothing. A source had lost power after its guests had left | Fixed in 7ac7d1d3, with a test |
| A drain exits with 0 although domains that it had committed are down, since their destination lost power while it was still open. That happened in three drains. K6 said that it names each domain that goes down "after its handover" | **The promise was narrowed, and the code is unchanged.** A committed domain is no longer Gangway's, so K6 now ends at the commit |

## The review of changed tests

It covered each file of `tests/`, `lab/` and `scenarios/` that was changed or deleted from ef2bdbb1 to 4307ef3a. Tests that were only added were left out.
No fault test's limit, workload or seed was loosened. The simulator's audit is stricter: it has lost two excuses, and now counts the resends of domains.
One planted patch changed, in its context only. These changes were accepted, but alter what a test shows:

| test | change |
|---|---|
| `test_domain_copies.py` | With the whole destination rack off, the domain now needs `vm settle`. It used to return by itself, which could define it twice |
| `test_domain_unsettled.py` | After a kill in Prepare it waits for the single copy, since a placeholder that cannot start may stay until the daemon is back |
| `test_libvirt_faults.py` | The phase of copying waits for the destination's move file, since pages now come before its QEMU |
| `test_domain_early_definition.py` | Two cases expect status 3, where the domain is stopped before its commit |
| `test_qemu.py` | It takes the status that it expects from the drain's own report, which is weaker. It newly demands that both lost domains are named |
| `test_shutdowns.py` | It demands that nothing is shut down while a transient domain stays anyway. It no longer checks the event about that domain |
| `test_replicas.py` | It demands exactly the distinct pages, in place of at most those and a replica that goes first |
| `test_fleet.py` | The bound on an idle host's CPU is unchanged, but has moved from CI to the campaigns |
| `peer.py` | It sets `TCP_NODELAY`, so that its nonsense is sent before the drain ends. The messages and the limits are the same |
| `roll_test.cc` | It repeats a request after a 503, three times at most. Why the watch once lagged is not known |
| `access_test.cc` | A tap's name and renamed firmware variables pass. An end-to-end test shows that a neighbour's are refused |
| the checker's rule 22 | A host that gets an off-rack replica may receive a drain's pages. Those are still counted |
| `dry_run_misses_a_start_that_fails.py` | Deleted, since its case of a taken port is foretold now. A first dry run still misses other refusals by QEMU, and no script shows that |

Four other scripts of open defects became ordinary tests. The lab's test of resetting a hung guest went with that reset.

The lab changed too. Control hosts have their own share of the cores, a pause is timed from an earlier moment, and guests write faster.
So figures from before these changes do not compare with later ones.

## Not checked

- Hardware KVM, TPMs, UEFI variables, isolated tenants and emulated guests were in none of the recorder's runs. Device state was checked only by the guests running on.
- Rolls met no loss of power, and their command switched nothing off. L5 to L9 were not judged.
- K3, K4, K6 and group L of [the list](../tests/checker/PROMISE-LIST.md) still have no rule in `tests/checker`.
- 4307ef3a itself adds no test: its message names the simulator's seed. No run here made a record unreadable.
