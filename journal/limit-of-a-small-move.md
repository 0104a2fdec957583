# The limit of a small move

**The problem.** `tiny-160@25Gbps` takes 1.8 times as long as `virsh migrate`, and the manual had `writer@20Gbps` at twice as long.

**The result.** `writer` is level with virsh. `tiny-160` is **still 1.8 times as slow**: the changes below save about 1% of its CPU, which no whole drain shows. Twice virsh's speed is out of reach for both.

Unless a figure says otherwise, it is from a virtual machine of 32 AMD EPYC cores that ran nothing else, with libvirt 11.3. In starred runs its hypervisor took 0.6 to 11 cores away.

## Where the cores go

Milliseconds for each of the 160 domains, by `perf` on all cores. One run each, at d9308c2b: 7.72 s, and 4.18 s for virsh.

| | virsh | Gangway | why ours is more |
|---|---|---|---|
| QEMU's monitor thread: libvirt's 464 questions about the processor | 330 | 340 | |
| the rest of QEMU | 134 | 130 | |
| libvirtd | 160 | 284 | about 205 calls, six more connections, and six forks for the hook |
| virsh, or the daemons | 25 | 206 | below |
| etcd | | 80 | 20 transactions, on three members |
| the hook, and three shells that outlast the daemon | | 23 | |
| the kernel's threads, and the lab | 15 | 23 | |
| **busy** | **664** | **1,086** | |
| idle | 168 | 455 | moves start in waves of 32, and virsh runs 64 |

**The limit.** What libvirt and QEMU need for any migration is about 600 ms. That is 3.0 s on 32 cores, and the first and the last move add 0.8 s in which most cores are idle.
So a Gangway that cost nothing would take 3.8 s, against virsh's 4.2. With today's CPU and virsh's idle time it would take 6.3 s.

The daemons' share has no large part. On four cores, control hosts had 21% of it, the agents' loops 21% (about 110 messages a move, half of them about grants), and the agents' other threads the rest.
There the largest items took 5 to 9 ms each: describing the domain, searching QEMU's heap, reading the guest for its checks, `smaps`, and checking the XML. Both ends together make about 18,000 system calls and 27 syncs.

The fixes since 0.3.0 add nothing that these runs can tell: 099f283f [took](figures-of-0.3.0.md) 166 to 188 CPU seconds, and 02add74b 175 and 183. The probe of a destination's devices adds about 85 ms to the start of a drain.

This drain is bound by cores only because its 16 hosts share them. In the full-size drain of 02add74b, sources had only moves that start, pause or commit for 2.6% of their time. It had been 12%.

## Where a lone move waits

`writer@20Gbps` at 02add74b, in one run of 1.86 s. The cap needs 0.42 s for its bytes.

| until | ms | bound by |
|---|---|---|
| the survey and the plan | 135 | 100 ms of hashing |
| the order | 86 | the probe of the destination's QEMU |
| the first offer | 99 | the store, the move file, tracking, the first grant, Begin |
| the end of Prepare | 593 | libvirt; virsh waits for it too |
| the cold pages | 376 | early pages end at a quarter of the guest |
| the rounds and the pause | 218 | |
| the check and the commit | 74 | |
| Confirm | 218 | libvirt sleeps for 200; virsh waits for it too |
| the end | 59 | |

libvirt's two waits alone are 0.81 s, and half of virsh's time is 0.9.

## What each change gained

| change | what it touches | before | after |
|---|---|---|---|
| If a drain has only one rack to go to, up to four hosts for each guest are asked during the survey, and not one | in `writer`, from the plan to the order, ms | 86 | 9 |
| A look at the source's disks reads the XML once | for each move: XML written by the source's libvirtd; all calls to it | 15; 148 | 9; 138 |
| A check that wants only a domain's paths does not look for unknown elements too | `accesses_of()`, in 2,000 samples of the daemons on four cores | 40 | 10 |
| QEMU's heap is read with `process_vm_readv`, into one buffer | its search, likewise | 53 | 30 |
| A control host that has a move's statistics does not ask the store when they come again | transactions of a move that its source's check commits, by counting in the code | | 1 fewer |

The two counts of samples are single runs on a busy machine. The first change has a price: a host that hangs delays the first move by up to a second, even if the plan does not use it.

| alternating runs, s | before | after | virsh |
|---|---|---|---|
| `writer`, with only these changes | 2.33\*, 1.74, 1.96 | 2.03, 1.77, 1.87 | 1.88, 1.56, 2.07\* |
| `writer`: 02add74b, d9308c2b | 2.06, 5.07\*, 2.41 | 3.88\*, 3.19\*, 1.87 | 3.25\*, 2.98\*, 1.90 |
| `tiny-160`: the same | 8.12\*, 47.66\*, 19.46\* | 7.86, 20.95\*, 8.00 | 4.24, 9.20\*, 4.55 |

No difference between the two commits is larger than the spread. **With ten cores stolen, `tiny-160` suffers more than virsh does**: 8 to 68 moves aborted for their pauses, and 22 to 98 pauses were over the limit. The audits of those three runs were not read.

## What lost

| option | result |
|---|---|
| 48 moves at once, and not 32: in `Loads`, 3 starting ends for each core, and 4, 3 and 1 ends by strain | 8.77 and 8.32 s, against 7.62 and 7.39. It was ahead after 6.3 s, with 144 domains gone against 131. But the median pause was 102 and 124 ms, against 96 and 91, some were late, and the last move was ordered at 7.1 s |
| Early pages for the whole guest: `kOneInOfGuest = 1` | `writer`: 2.48\*, 1.81, 1.90 s, against 2.03, 1.77, 1.87. All cold pages then crossed during Prepare. But in one trace Prepare took 856 ms, and the destination's sweep had nothing to hide behind |
| That, and a window that widens twice as fast | 1.94, 1.73, 1.82 s. The uplink filled sooner, but the gain is within the spread, and it was not tried on a crowded uplink |

The wrong guess was that the idle cores were the cheap part to win. Pauses grow before those fill, since each of a pause's many steps waits for a core.

## Not built

The gains are estimates, as shares of a tiny move's CPU.

- *gRPC in place of etcd's JSON gateway,* 2 to 3%. The gateway is a quarter of etcd's time. It needs an HTTP/2 client in the path of every handover.
- *Settling from the handover's own reply,* and *sending the saved definition with the confirmation,* under 1% each. The first would act on an older record, and the second changes the protocol.
- *Keeping libvirt's handle of a domain,* 2%, for 33 lookups. A handle keeps an old name, and does not show that its domain has gone.
- *QEMU's list of RAM blocks in place of `smaps`,* 0.5%. That list is read from the largest known block on, so it would miss a larger one that was plugged in.
- *Probing QEMU's devices before any drain.* The answer would usually be minutes old.
