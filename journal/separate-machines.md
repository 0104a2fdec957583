# Domains on separate machines

## The questions

One machine of 32 cores and 125 GiB leaves two questions open. All its hosts share those cores, one memory bus and one disk, and it holds seven domains of 8 GiB with their copies.

| question | the smallest cluster that answers it |
|---|---|
| 0. Do the steps of `bench/machines/` work on machines that have none of our packages, and do the faults there reach every process of a host? What does a link carry? | 8 machines of 1 or 2 cores, with `rehearsal.toml` |
| 1. With its own cores, disk and link, does a source sustain the 1.15 GB of domains' memory a second that a cap of 80 Gbps needs? How does `virsh migrate` do there, and what are the machines' own limits? | 3 sources, since the machines are unequal, and twice as many destinations, as in Halvard's drain. Each has 8 cores. `sources.toml` |
| 2. Does a full rack leave within 1.15 times the floor? Do the promises hold there through a loss of power and a partition at peak? | 32 sources and 32 destinations, with 64 domains of 8 GiB. `rack.toml` |

Each cluster also has three small control hosts.

**Both aims were missed.** A source sends 0.55 to 0.84 GB/s, and a rack takes 1.8 times its floor. No record shows a broken promise. [docs/scaling.md](../docs/scaling.md#on-separate-machines) has the last figures.

## The machines' own limits

They are virtual, with 8 cores and 32 GiB, and are joined by tunnels. Each set of machines was new.

| | one machine |
|---|---|
| plain TCP from each of three sources to six hosts | 330 to 820 MB/s; 560 to 750 in the last set |
| from each of 32 sources to 32 hosts | 190 to 350 MB/s, and 85 Gbps in all |
| between one pair, in eight streams | 93 to 390 MB/s, mostly under 220 |
| round trip | 2 or 3 ms; 8 to 60 under load |
| cores that a full link takes | 0.8 to 1.6 to send, and 1.5 to 2.2 to receive |
| first touch of huge pages, on all cores | 1.7 to 3.0 GB/s; over 28 if repeated at once. The hypervisor takes free memory back |
| SHA-256, on all cores | 7.5 to 11.7 GB/s |
| direct writes | 1.7 to 4.0 GB/s |

The plan has 0.31 bytes cross for each byte of memory, so 1.15 GB/s needs 360 MB/s. A source's link allows that. One pair often does not: the incompressible domain has 5.7 GB to send in 30 s.
Guests filled their memory in about 40 s under software emulation, so no quicker way was built.

## A source's speed

On one machine a round trip costs nothing. Here the first runs took three times as long as virsh, with five of a source's eight cores idle.
Each row has its own machines and several changes, so **no row shows what one change gained**. The three middle rows are of builds between commits.

| with | drains, s | core, GB | what held them up |
|---|---|---|---|
| `75b17a03` | 121.6, 115.2 | 43, 42 | Moves waited for grants for most of their time, since each was asked for after the last had been used. A lane had 512 KiB in flight, and only fast connections got more lanes. Cheap codecs were chosen beside idle cores |
| grants asked for ahead, and more and wider lanes | 98.5, 115.1 | 46, 45 | Ten redirects among healthy hosts. A move that was alone still sent 50 to 70 MB/s |
| a window that one stalled lane does not narrow | 136.8; 120.1 with two lanes | 47; 40 | Longer queues made pauses late. Four moves aborted, and each retry went to another host, which fetched its pages for 30 to 63 s |
| zstd on idle hosts, and shorter queues | 108.7; 111.9 with CUBIC in place of BBR | 38; 37 | The same aborts and redirects. **The second run refused a domain** after three late pauses. The checker's rule 37, which predated that limit, objected |
| `aa36e89a`: a move outlives late pauses, stays with the host that has its pages, and has no bulk ahead of its pause | 62.1, 62.7, 58.4 | 39 | About 1.1 GB/s crosses for 30 s, and then a few slow moves remain. Three cores are idle at each end |

`virsh migrate` moved all domains at once, with TLS and zstd at level 1. On the first set it took 39.1 s with four channels, and 44.1 with eight. That was all its tuning.
On the last set, with four, it took 73.3, 68.0 and 71.6 s. It sent 1.2 to 1.4 GB/s at first, and ended with over 20 s of one move at about 55 MB/s.

In the first profile two thirds of a destination daemon's time went to clearing new pages. A source's had no function over 10%. At `aa36e89a` a source's daemon takes 2.1 to 2.7 cores, of which its loop has 0.3 to 0.4.

**A wrong guess: that grants and lanes were the whole cause.** Mending them left the time as it was, because redirects and aborts then took over.

## A full rack

The cap of 25 Gbps is Halvard's. With two domains on a host, its floor of 48 s is less than a slow pair needs for the largest domain.
So we also tried 10 Gbps, and guessed that it would come near its floor. It did not. All three runs are of `aa36e89a`, with one seed, whose floor of 151.4 GB was worked out once.

| seconds | 25 Gbps | 10 Gbps |
|---|---|---|
| the floor | 48.4 | 121.1 |
| more pages, offers, headers and retransmissions | 4.4 | 10.3 |
| uplink idle at the start, in the middle, at the end | 2.1, 7.7, 23.7 | 1.4, 26.1, 61.2 |
| the drain; its plan | 86.3; 51.7 | 220.1; 129.3 |

Six and three pauses were cancelled and tried again. What is still open:

- **At 25 Gbps the uplink stays at 89%**, and then the largest domains end last. They had waited 33 to 39 s for grants, beside moves that had time to spare.
- **At 10 Gbps one redirect cost about 45 s.** A probe found a destination slow when a move to it had sent nine tenths of its bytes. The successor fetched them from that same host. The host's other move stayed, and ended 2 s later.
- In that run only 8 to 15 moves ran for the first 75 s, and the uplink was about 80% full.
- The run with faults was planned at 19 s, far under its floor, and began its largest domains last. Its guests had just booted, as in the other runs. The cause is not known.

## The faults

| at, s | fault | effect |
|---|---|---|
| 24, 25 | a destination and a source lose power for 8 s | Two aborts. The source's two domains boot by autostart, are named as restarted, and are moved |
| 39 | four destinations are cut off for 8 s | Four aborts |
| 69 | a destination loses power for 10 s | Its two committed domains boot there by autostart |
| 71 | the destination rack is cut off for 6 s | All 21 open moves abort. The largest ones' retries go to other hosts than those that have their pages |

One more move aborted at 98 s, because its destination did not read. All 64 domains moved in 182 s. No fault was aimed at a pause.

The judge was written by a model that wrote none of Gangway. It held 391 requests against the guests' logs, the QEMUs and libvirt.

| promise | found |
|---|---|
| 1 | Each guest's own check of its 6 GiB passed. No hash of all RAM was taken in the pauses |
| 2, 3, 4 | No two runs overlapped, and no outcome changed. Each domain ended on one host, with its autostart and its saved definition. The rack was empty when it was called safe |
| 5 | One page in 32 was followed. 23,610 of those crossed again, which stands for 755,500, and the drain reported 754,520. Without faults, none of one in 64 did |
| 6 | The fullest second that is certain had 0.87 of the cap, and 0.92 and 0.97 without faults. Samples are 50 ms apart, so they do not exclude 1.02 and 1.05 there, and give no useful upper bound with faults |

The lab's audit passed. **`tests/checker/check spread` objected twice**, by its rule 13: the two committed domains were rebooted, and not restored from an image.
That rule is for emulated guests, and a domain's memory is never saved. The checker knew a domain only by a name that begins with `linux`. It now takes the domains from the scenario.

The guests' longest pause was 298 ms. Gangway's own report has one of 305 ms. Commits after `aa36e89a` have not run on separate machines.
