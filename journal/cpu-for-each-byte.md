# What each byte of a domain costs

**The problem.** At `872b4a4a` the daemons took 12 to 16 CPU seconds for each GB, and `domains` at 20 Gbps took four times as long as `virsh migrate`.

Profiles are of half of `domains`: 8 guests with 12.9 GB in use, two hosts into two, on 16 cores, with libvirt 11.3. The machine was busy and virtual, and each column is one run.

## Where the CPU goes

Seconds, at 10 Gbps. *Least* is the bytes times the best rate of one core, measured alone.

| | `872b4a4a` | with the new codec | least | from, in s for each GB |
|---|---|---|---|---|
| [codecs](codecs.md) | 67 | 3 | 1.5 | 0.13 |
| copies out of QEMU and into it, 5.2 times | 17.5 | 8.8 | 5 to 7.5 | 0.075 in huge pages, 0.11 once they are split |
| tags, 5.2 times | 8.2 | 4.6 | 3.2 | 0.048 |
| SHA-256 and AES-GCM | 16 | 6.5 | 6.5 | 0.36; 0.11 at each end |
| TCP, OpenSSL, the C library, the allocator | 32 | 18 | 5 | 0.6 on the wire |
| the rest of the daemons: loops, index, waking, scans, disk | 46 | 23 | | |
| joining huge pages | 4.0 | 2.5 | 0.7 | one copy of the half that was split |
| QEMU's discarded stream, both ends | 5.6 | 6.5 | 7 | 0.55 through a Unix socket |
| the rest of QEMU, etcd, libvirtd, the lab | 27 | 16 | | mostly by the second |
| **together** | **224** | **90** | | |
| first touch of memory | 55 | 76 | 1 | 0.04; but **3.7** if this machine's hypervisor must first provide it |

So without the hypervisor's share the daemons take 5.3 s for each GB in use, and 4.0 for each GB of guests. No function is over 2% of the samples, but for the kernel's copies and SHA-256.

## What each change gained alone

| change | gain |
|---|---|
| the codec follows what is short | 45 s at the sources and 22 at the destinations, for twice the bytes |
| zero bytes are dropped | a quarter of those bytes again. About 10 s, by subtraction, since it was timed with the next |
| memory is hashed soon after a guest has filled it | The drain's first second took 5.5 s at the sources, and now takes 0.6. The work is not saved: it is done earlier, at the lowest priority |
| TLS hands ciphertext to the kernel in slices of 128 KiB | `bench-calls`, in turn: 1,430, 1,580 and 1,390 µs for each MiB became 1,368, 1,384 and 1,177 |

With all other changes since, on a quiet machine of 32 cores, `domains` at 20 Gbps went from 22.1 s and 465 CPU seconds to 13.2 s and 268, at `1611cdcc`. That is one run of each.

## What was not done

| idea | why not |
|---|---|
| ask for grants in batches while the cap is ample | Built ("Ask for grants in batches while the cap is ample", `5161dd67`), and [replaced later](long-paths.md). Messages about grants fell by 46% for each pull, and the audit passed. But the busy machine showed no gain in CPU, and it was not timed on a quiet one |
| take the source's sweep from QEMU's stream | The tags stay, so it saves one copy: about 1.8 s, or 1%, by the profile. Promise 1 would then rest on matching QEMU's names of blocks to addresses |
| count a pull's read as the sweep | About 2.5 s, but it needs a second quiet stop, which counts as pause |
| drop the stream without a copy | A header precedes each page, and a zero page is shorter. So nothing can be skipped without guessing from bytes that the guest chose |
| larger socket buffers or reads for the stream | Tried, from 32 KiB to 1 MiB: 0.55 to 0.69 s for each GB, with no trend |
| an empty stream | QEMU leaves out only RAM that is a shared file, and such memory gives no evidence for a short pause |
| wait for a socket before trying to read a header | Tried. It saves one system call in five, which `bench-calls` could not tell from noise |
| encrypt TLS records ourselves | About 3 s, which is not worth a record layer of our own. This kernel has no TLS |
| join huge pages after the drain | It would only move the work out of a short drain's figures |

**A wrong guess:** that the passes over memory were the main cost. All five together took 9%.

**First touch depends on the order of moves**, where all hosts share one virtual machine. It keeps freed memory for a few seconds, so a later move gets what an earlier source has freed.
With two moves a host in place of four, first touch took 40 s, and everything 134. Separate machines gain nothing from that.

## The roofline of each comparison

The measured times are single runs at `1c969be0`, on a quiet machine of 32 cores whose memory had been touched once. The guests' processors take 3 cores in `domains`.
The column *least* above comes to 62 CPU seconds for all of `domains`, and zstd adds 119.
No drain is shorter than its bytes at the cap, plus about 1.3 s at [its two ends](serial-steps.md).

| | bound by | that bound | measured | what is between |
|---|---|---|---|---|
| `domains`, 20 Gbps | the cap, with 14.5 GB. The least CPU would take 2.1 s | 7.1 s | 14.1, 15.6 s; virsh 9.3 | It takes 280 CPU seconds there, which is 9.7 s of all free cores; virsh takes 230. And ten cores were idle on average, while the cache spilled and the moves ended in turn |
| `domains`, 2 Gbps | the cap: the floor is 42.1 s | 43.4 s | 46.0 s | rewritten pages, offers and headers add 5% to the floor's bytes |
| `domains-alike`, 1 Gbps | the cap | its floor and 1.3 s | not measured | |
| 24 Linux guests, 2 Gbps | the cap: the floor is 1.8 s | 3.1 s | 5.2 s; virsh 5.8 | The guests fill most cores, and each move has a fixed cost. A cheap codec also sent 0.67 GB, which a later rule is meant to prevent |
| the same, 500 Mbps | the cap, with 0.35 GB, which is 0.78 of the floor | 6.9 s | 6.9 s; virsh 18.2 | Nothing. Three times virsh's speed needs 15% fewer bytes |
| pauses | libvirt's own steps, and not bytes | | | [Serial steps](serial-steps.md) |
| the daemons' CPU for each GB of guests, at 20 Gbps; at 2 | the rates above | 1.6; 5.0 s | 7.6; 10.4 s | see below |

**The aims at 20 Gbps and for CPU are missed, and not at the roofline.** Most of the gap that the profile shows is messages, copies and the loops, spread thinly.
The quiet machine also takes more CPU than the profile explains: 7.6 s for each GB against 4.0, and half of all its CPU is in the kernel. It could not be profiled, so we do not know whether that is first touch or slower memory.
