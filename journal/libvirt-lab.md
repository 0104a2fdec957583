# libvirt in the lab

The lab had to run domains as a fleet does, and to judge their moves without asking Gangway. [The guide](../lab/README.md#libvirt) says what it does now.

## A libvirtd for each host

A host needs its own name and folders, and nothing that outlives a process. So there is no lasting namespace. A script makes a new one,
with the same bind mounts, for each program that it starts. That also suits a disk that is mounted again after a loss of power.

The hosts of a rack share a network namespace. Two libvirtds there would both choose the tap name `vnet0`, and one would delete the other's.
Fixed names would collide when two copies of a domain are in one rack, as after an abort. So each host's domains have a namespace of their own.

libvirt probes QEMU again at every call if `/dev/kvm` works for the probe and not for QEMU's user. A host without KVM now
has a `/dev/kvm` that nobody can open, and all hosts share the first one's results. A lab with two domains starts in 13 s.

## The probe

`<qemu:env>` taints a domain, and a wrapper changes its `<emulator>`. libvirtd passes its own `LD_PRELOAD` on, which changes neither. The
probe hashes every block that migrates. As a check of the probe, a suspended domain that `virsh migrate` moved had the same hash at both ends. A running one
did not, under QEMU 7.2, which is known to lose pages under software emulation.

## Faults in each phase

The phases are reached from outside: by gates in the probe, by stopping the destination's QEMU, by stopping the store's majority, and by slowing
the destination's disks. Each case runs with a writable disk and without. QEMU's lock on a disk can hide a second copy, and can also keep an aborted source from resuming.

What the tests found:

| case | what happened |
|---|---|
| no fault, on the way back | "Safe to switch off" was said while the source still had the definition and its autostart |
| no fault, 512 MiB or more | QEMU stopped the guest by itself in its first pass, so no such domain ever moved. All other tests had 256 MiB or less |
| the source's libvirtd or QEMU is killed after the pause | the source kept the definition and its autostart for ever |
| the destination's agent is killed inside Prepare | a paused domain stayed there for ever |
| the destination's QEMU is killed while the decision is in flight | the healthy copy at the source was destroyed, and the guest was left shut off |
| the destination's QEMU or libvirtd is killed during the copy | its writes were dropped and its bases were gone, so pages crossed again without being counted as resent |

All have been mended. The last whole run, at `4cb8e34`, passed 179 of 180 cases. The other was the last row's, which `a7b5c19` mends; only six cases were run after that.
No case has ever had two running copies, or a changed byte. On bookworm-backports only the six cases of `make test` were run, and not since `d3e42f2`.

The lab had three gaps of its own. It saw no slowing of a domain, since that holds the processors' threads and does not use QEMU's throttle. Its audit allowed no
bytes for a domain's repeated offers. And it asked a guest that was rebooted in a pause for its old TCP connection.

One expectation was the test's mistake. If the destination loses power while the decision is in flight, nobody can know that it did not run the guest, so a reboot is right.

## Against `virsh migrate`

libvirt 9.0 cannot compress a parallel migration, so both ways run on libvirt 11.3 and QEMU 10.0. At first `virsh migrate` took 42 s for four small guests.
We suspected the probing of QEMU, and then the making of Diffie-Hellman parameters. The guests had in fact moved after 2 s. libvirt then waits until the
source's QEMU has been reaped, and the benchmark reaped nothing. It now runs under the lab's reaper.

| cap | at once × channels | zstd level | `virsh migrate`, s |
|---|---|---|---|
| 500 Mbps | 4 × 4 | 6 | 22.2, 22.8, 24.1 |
| | **8 × 2** | **5** | 18.6, 18.9, 19.2; the link alone needs 17.0 |
| 2 Gbps | 8 × 4 | 2 | 7.0 |
| | 12 × 2 | 2 | 6.4, 6.5, 6.9 |
| | **16 × 2** | **2** | 6.4, 6.6, 6.9 |
| | 16 × 2 | 3 | 6.4 |
| | 24 × 2 | 1 | 6.3 |

The settings in bold are those compared. They include starting each destination's QEMU, which [the earlier comparison](qemu.md) left out.

**At first Gangway lost at 2 Gbps.** Our own launcher's guests took 5.4 s at 500 Mbps and 3.0 s at 2 Gbps, on QEMU 7.2.

| commit | 500 Mbps, s | 2 Gbps, s |
|---|---|---|
| `ae8ff30` | 12.5, 12.9, 16.8 | 10.5, 11.6, 14.7 |
| `cc3cb86`, in which a move with slow last rounds rests | 11.9, 13.8, 15.5 | 11.9, 12.9, 14.6 |

So resting did not shorten the drain. At `ae8ff30` nearly all 24 moves were open at once, and ended in the last 3 s, after 8 to 38 rounds. The daemons used 53 to 73 CPU seconds.
In a median pause, 60 to 80 ms passed between the scan and the last page being sent. At `cc3cb86` the machine had under 2 idle cores, work at low priority got under 2 cores, and at 2 Gbps
the uplink was about a fifth full throughout. Our guess is that the daemons' low-priority work starves beside the guests.

**The cause was in the lab.** The kernel's automatic grouping shares busy cores equally among sessions, and looks at nice values only inside one. libvirt gives
each QEMU a session. The lab had one for everything else, so seven daemons, three stores and seven libvirtds together weighed as much as one of the 24 guests.
`virsh migrate` does its work inside the QEMUs, and our own launcher's guests had shared the daemons' session. `/proc/PID/autogroup` showed it. Beside other work
on the same machine, one such drain took 90 s.

No real host is like that: systemd gives its services and its domains half of the cores each, when both want more. The lab now makes those two groups, for
both ways of moving. Its libvirtds are among the domains, since each QEMU inherits their group. That is harsher than a real host.

With that, four designs were timed alternately on an idle machine, at `69380be`. Every audit passed. A late pause is one that was cancelled or aborted.

| | 500 Mbps, s | 2 Gbps, s | late pauses in the six |
|---|---|---|---|
| `virsh migrate` | 17.99, 18.11, 18.46 | 6.04, 6.13, 6.29 | it has no limit |
| Gangway as it was | 7.83, 7.96, 8.32 | 5.55, 5.95, 6.16 | 2 |
| without the rest after a slow round | 7.62, 7.79, 8.17 | 5.36, 5.59, 5.84 | 6 |
| that, and the next move starts as long before a first pass ends as Prepare takes | 7.62, 7.65, 7.82 | 5.31, 5.40, 6.10 | 5 |
| that, and instead no limit on a host's first passes | 7.62, 7.68, 7.92 | 5.21, 5.44, 5.51 | 3 |

The rest stays, since it costs a few per cent of the time and seems to save late pauses. The limit on first passes has gone, which also helps
[large guests](admission.md). Starting early gained no more than that, and would have added a rule.

**What is left is not the link, and not the daemons' share of the cores:** they use about 8 cores, and 2 are idle. Each move is a chain of waits.
libvirt needs 0.7 to 1.4 s to start the new QEMU, in which no page can go. After the first pass come the hot pages, two checks of memory, QEMU's own pass, the
pause, the check of the source, and 0.3 s in which libvirt ends the old QEMU. The uplink is therefore idle for 2 s of a drain at 500 Mbps, where the bytes need 5.6 s, and
for 3.5 s at 2 Gbps, where they need 1.9. The aims allow 6.0 and 3.4 s in all. To come near them, pages would have to go into the destination's vault before their QEMU exists.
That gains one second of any drain, however long, so it was not built.

## At the real size

The machines share no disk, and software emulation is too slow for a real database of 6 GiB. So the role `scripted` runs the emulated guest's script inside Linux, from memory alone.
Its floor can then be worked out by replay, with no copy of 64 GiB to fetch. Under emulation it writes at most 115 to 160 MB/s of random bytes, so the guest that outruns
the cap has a scenario of its own, with a lower cap. [The benchmarks](figures-of-0.1.0.md#domains-that-libvirt-runs) have the figures.

## The whole matrix on the last source

At `455c4db`, on a loaded machine, 179 of 180 cases passed. In the other, the move never reached the phase `deciding`, so its fault was never struck.
The test had stopped the store while the guest stood at the start of its pause. A leader grants for only 1.2 s without the store, so the root could
not cross, and the guest rightly resumed at its source. The test now stops the store later, while the destination is held before loading.

## The comparison that release 0.1.0 published

**Against `virsh migrate`** (parallel, zstd, TLS): `bench/libvirt/compare`, with 24 busy guests of 256 MiB on an idle machine of 32 cores, which they nearly fill. Three runs each, timed alternately, at `9ef4a86`. Every audit passed.

| cap | Gangway, s | `virsh migrate`, s | by medians | the aim | pause p50, p99, ms: ours; theirs |
|---|---|---|---|---|---|
| 500 Mbps | 7.8, 7.9, 8.2 | 18.2, 18.5, 18.8 | **2.33 times as fast** | 3 | 104, 439; 166, 488 |
| 2 Gbps | 5.6, 5.7, 5.9 | 6.1, 6.2, 6.2 | **1.09 times as fast** | 1.8 | 94, 293; 92, 282 |
| 2 Gbps, at `bf3e22bf`, after [the fixes](cost-of-the-fixes.md) | 7.7, 8.8, 9.0 | 6.2, 6.3, 6.4 | **0.72 times as fast** | 1.8 | 167, 266; 95, 291 |

**Both aims are missed.** Gangway sends under half the bytes (370 and 470 MB against about 1,100), but its uplink is idle while libvirt starts the first QEMUs, and while the last
moves end. Two of its six runs had aborts, three in all. [The journal](libvirt-lab.md#against-virsh-migrate) has the designs that were tried.

## Too few runs at 20 Gbps

`domains.toml`, with virsh at zstd level 1. In three of six labs a guest did not boot.

| cap (floor) | way | drain, s | plan, s | aborts | median pause, ms | worst pause, ms | core, GB | all CPU, s |
|---|---|---|---|---|---|---|---|---|
| 20 Gbps (4.2 s) | Gangway at `3ae655fa`, one run | **53.6** | 5.7 | **10** | 192 | 920 | 11.3 | 726 |
| | `virsh migrate`, one run | 11.3 | | | 63 | 147 | 14.1 | 255 |
| | release 0.1.0, two runs on other seeds | 48.9, 24.5 | 0.4 | 6, 1 | 262, 180 | 591, 316 | 11.2 | |

## Tiny domains

A move's fixed cost needs hundreds of domains, and a Linux guest takes a core. A boot sector that only halts costs nothing, but cannot say whether it arrived intact.
So the role `tiny` fills 64 KiB from a seed, halts, and checks it at each NMI. The probe does not sample such a guest for slowing, since 1,280 samplers would wake 137,000 times a second.
Its console is on the shared storage, because two libvirtds refused to own one local file.

**The first full drain of 1,280 failed its audit:** one domain's QEMU was gone, and the lab had to start it. Its logs were not kept, so the cause is inferred.
libvirt ends a QEMU with SIGTERM, looks for its process id every 200 ms, and sends SIGKILL if that stays in use. The 128 hosts held 17,400 of the machine's 32,768 ids, so ids came round in seconds.
We gave a destroyed domain's id to a `sleep`, and libvirt 11.3 killed that 9.9 s later. By a rough count of the threads that arriving QEMUs start, such a drain should have about one victim.

A host with systemd has 4 million ids, and makes a 128th as many threads. A run with 100 domains or more now has a PID namespace, which has as many from Linux 6.14.
The lab's own signals go through a pidfd, or to a child that the same thread has not yet reaped.
