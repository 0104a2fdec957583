# Below the floor: compressing against pages that have already arrived

**Problem.** Once the uplink is full, only fewer bytes make a drain shorter. The floor assumes whole pages and `zstd -1`.
On eight young guests of 512 MiB, an earlier study had left 0.64 of the floor by matching against pages that had crossed.
The goals for timed drains of older guests were 0.80 into an empty rack, and 0.72 into one with residents, at 1.5 times the CPU.

## The corpus

[bench/corpus](../bench/corpus/README.md) has twelve guests of 1 GiB, of six kinds. Its recipe was fixed before any scheme was tried.
`redis` and `jvm` were held out. Their figures were first seen when the design was complete, and two choices came after that, both made
on the tuning kinds: lower zstd levels for the thorough effort, to keep the CPU in its limit, and a few more features for each page.

It is harder than the young guests were. Random bytes and pictures are over a third of its floor, and no scheme touches those.
One kind flatters it: PostgreSQL holds its rows in its buffers, in the page cache and in its log, and half of its bytes go.

A second, small set was used for bases in other guests: six of the lab's Linux guests of 256 MiB, 45 s after their start.

## Results without a network

`bench-codec`, on a busy machine. Bytes are multiples of the floor's. CPU is a multiple of what the floor's `zstd -1` takes at both ends
together, measured on the same frames in turn; expect an error of a tenth. *Plain* is what every pull used before.

| scheme | all | encode | decode | `compiler` | `idle` | `postgres` | `web` | held out: `jvm` | `redis` |
|---|---|---|---|---|---|---|---|---|---|
| the floor, MB | 3,289 | | | 380 | 514 | 743 | 435 | 518 | 700 |
| plain | 0.980 | 0.74 | 0.25 | 0.986 | 0.979 | 0.963 | 0.972 | 0.995 | 0.988 |
| zstd level 3 | 0.947 | 1.52 | 0.26 | 0.963 | 0.946 | 0.917 | 0.940 | 0.980 | 0.951 |
| and groups by content, and the pointer filter | 0.924 | 1.72 | 0.35 | 0.914 | 0.933 | 0.896 | 0.915 | 0.964 | 0.927 |
| and bases in the same guest | 0.801 | 1.78 | 0.42 | 0.899 | 0.844 | 0.519 | 0.846 | 0.927 | 0.894 |
| and bases in other guests: *fast* | 0.787 | 1.76 | 0.41 | 0.869 | 0.844 | 0.504 | 0.846 | 0.905 | 0.878 |
| and a slower search: *thorough* | **0.767** | 2.84 | 0.43 | 0.846 | 0.831 | 0.472 | 0.812 | 0.901 | 0.861 |
| thorough, with one of each kind resident | **0.757** | 2.56 | 0.44 | 0.841 | 0.750 | 0.485 | 0.792 | 0.905 | 0.863 |

The tuning kinds together leave 0.70, and **the held-out kinds 0.88**. Without PostgreSQL the whole corpus leaves 0.85.

The emulated guests gain under 1% from any of this, as expected: 0.997 plain, 0.992 with everything.

## What was tried

These come from a prototype, which is not kept. Each row names its guests, so compare only within a block. CPU here is the encoder's
alone, over that of `zstd -1`.

**How to use a similar page.** `web`, `idle` and `compiler`, at level 3:

| scheme | bytes | CPU |
|---|---|---|
| our own matches of 32 bytes or more into earlier pages, and zstd on the rest | 0.897 | 2.1 |
| the best 2 bases of each page, given to zstd as a prefix | **0.884** | 2.3 |
| only the best base | 0.891 | 2.2 |
| a base only if it shares two features | 0.887 | 2.2 |
| bases usable at once, and not only after 2,048 more pages | 0.877 | 2.2 |
| zstd's fastest strategy, with a larger table | 0.904 | 2.0 |
| level 5 for text and code | 0.864 | 4.2 |

The study had used explicit matches. The prefix won because zstd also finds the short matches in a base. It also leaves us no
decoder of our own to get wrong, and an index that needs only 4 bytes for a feature. Indexing the pages that did not cross, since the
rack had them, gained 0.0005.

**Pages of pointers.** The two `compiler` guests; megabytes left of their 1,066 MB of such pages, at level 3:

| scheme | MB |
|---|---|
| nothing | 136 |
| words less the word a stride earlier, or less the words of a similar page: the study's two schemes | 124 |
| pointers near the page's own address, less the last such pointer | 121 |
| 64-bit words, less the last word with the same high 48 bits | 122 |
| the same, but replacing those high bits by a tag | 135 |
| **32-bit words, less the last word with the same high 16 bits** | **118** |

The winner needs no search and no side information. Transposing by the stride gained nothing. Level 9 gained half as much as a filter, for five times the CPU.

**Bases in other guests.** Each guest relocates its kernel to another address, so about 10 MB of compressed code is nearly equal in
every guest, and never equal. That is 4% of the corpus, but the small set went from 0.89 to 0.68 with every earlier page as a base.
The earlier guest has left by then, so its source host must keep copies. With a cache of 32 MiB and two guests on each host:

| the cache takes | bytes |
|---|---|
| nothing | 0.885 |
| every page | 0.885 |
| all but text | 0.862 |
| **only machine code** | **0.770** |

Resident guests cannot be bases, since the source does not have their pages. So residents help no more than deduplication already does.

**Effort.** The first 500 MB of four tuning guests:

| zstd's levels for text, for code and other pages, for pointers | bytes | CPU of the encoder, in the first table's unit |
|---|---|---|
| 3, 3, 3: *fast* | 0.735 | 1.6 |
| the same, in frames of 64 pages; of 16 | 0.736; 0.754 | 1.5 |
| 4, 4, 3 | 0.722 | 1.9 |
| **6, 4, 3: *thorough*** | **0.709** | 2.5 |
| 6, 6, 3 | 0.697 | 3.8 |
| lazy matching that tries only two candidates | 0.783 | 3.1 |

6, 6, 3 came first, and left 0.754 of the whole corpus. But a drain with it took twice the CPU of one without bases, so it went.

Smaller choices, each against 0.731 on four tuning guests: one base and not two, 0.753; an index of 2 MiB and not 8, 0.741; features of 16 bytes and not 32,
0.736; twice as many features, 0.727; no pointer filter, 0.741. Calling a page "words" from 25% of padding bytes gave 0.766, and from 55% 0.739: the
filter hides PostgreSQL's near twins. A class of its own for random pages gained nothing.

## Keeping the promises

- **A base is a page that has landed.** So no decoder waits for a page, and no wait is circular. That costs the 0.007 seen above.
- **Bases are checked before they are used**, by a hash of their digests. If one is missing or wrong, the reply is thrown away and its pages are
  pulled again without bases. That move then uses no more bases. The pages arrive once, but their bytes have crossed twice, and
  `lacked_bases` counts them. Asking first whether the bases exist would avoid that, at a round trip for every pull.
- **A wrong guess:** that hash was at first the same function as the check in the reply to an offer. A hostile source could have asked for the one, and
  used it as the other to read a page whose name it had guessed.
- **A base that the guest rewrites** is not offered again until the offers that may use it have been accepted. No test forces this race: without the
  wait, 600 seeds of the simulator still pass. If the wait were wrong, the cost would be the retry above.
- **The vault gets the pages compressed once more, plainly.** That costs 0.74 in the first table's unit, and gives the exact saving for the report.
  Storing the reply together with its bases might cost half of that, but would put this codec into the format on disk.

## Effort follows the bottleneck

The first signal was whether a reply found others waiting on its own connection. Among small guests, each move has only a few pulls open, so its own queue
is often empty while the uplink is full. Now each grant says whether it had to queue at either uplink. The level rises while they do,
and falls three times as fast while they do not.

A host stops trying after 8 MiB of pages that save under 4%, or 32 MiB once something has been saved. It then probes with one pull in 64.

`--cpu` is a token bucket on the whole process's CPU time, which delays the pools' ordinary jobs. A limit on threads was the first idea, but it
would leave out the loop, TLS and the kernel, and allow no fractions. With `--cpu 0.5`, destinations used 0.48 to 0.52 cores in each second.
After `set-cpu 1.2` from 0.3, they used 1.09 to 1.30.

## Runs of names

On `clones`, names took 2.96 s of a floor of 22.3. Both ends now remember which name followed which, and a run is sent as its first
name and a length. If the destination would predict other names, the offer is repeated in full. A link counts only once it has been seen twice, and survives one contradiction,
since otherwise every page that some clone had written would spoil an offer. It is used only while under an eighth of a host's pages are pulled.

Names now take 0.70 s, and core bytes went from 1.348 to 1.237 times the floor. **The goal of 1.15 for the drain is missed.** What is left
is not names: 1.5 s for pools that go to more than one rack, 1.7 s of headers and control messages, and about 2.5 s of idle uplink, of which 0.7 is the cap's reserve.

## Drains

**Timed alternately on an idle 32-core machine**, three runs each: `10d9871`, the commit before this work, and `124d676`. The later
one has other changes too. Every audit passed.

| | drain, s | over the floor | core bytes over the floor's | pause p50; p99, ms | CPU, s | daemon, MB |
|---|---|---|---|---|---|---|
| 24 running Linux guests at 500 Mbps, before | 7.7, 7.8, 7.7 | 1.07 | 1.02 | 60, 55, 56; 209, 84, 82 | 92, 52, 49 | 98 |
| after | 6.1, 5.6, 5.7 | 0.78 to 0.85 | 0.69 | 77, 75, 64; 274, 169, 112 | 79, 65, 66 | 250 |
| `clones`, before | 31.2 in each | 1.41 | 1.35 | 7, 8, 6; 13, 13, 11 | 90, 92, 80 | 63 |
| after | 28.8, 28.7, 28.7 | 1.29 | 1.24 | 9, 6, 7; 16, 11, 14 | 88, 77, 80 | 74 |

QEMU at its best took 17.2 s for those Linux guests in an earlier series, which would make this 3.0 times as fast. **But their pauses are longer.**
The cause was not found. Those guests keep 24 of the 32 cores busy, so the codec's threads may delay them.

**The corpus has not been timed on an idle machine.** These are single runs at 200 Mbps on one that was overloaded several times over, so the
times and the CPU are rough. *Without* is the same code with bases turned off.

| | over the floor | core bytes over the floor's | CPU, s | daemon, MB |
|---|---|---|---|---|
| into an empty rack | 0.87 | 0.803 | 367 | 280 |
| with residents | 0.82 | 0.788 | 191 | 215 |
| with residents, without | 1.07 | 1.017 | 134 | 195 |
| `incompressible` at its own cap; without | | 1.047; 1.047 | 113; 112 | 137; 131 |

So expect about 0.81 for both. **The goal of 0.80 is probably just missed, and that of 0.72 is missed.** Adding up the first table, the CPU
should be about 1.5 times what it was. What might close the gap: bases sent back from residents, and storing replies without compressing them again.

## Later: the search went on while the uplink was half idle

At 2 Gbps, 24 busy Linux guests took 3.1 s with the search and 2.3 s without. The signal was wrong. Asks for grants come in bursts, so
most of them wait even when the uplink is idle half of the time.

The second signal was whether the uplink had lost *any* capacity in the last 100 ms. On an idle machine whose cores the guests nearly
fill, with the earlier launcher's guests, in turn:

| cap | a grant had to wait | nothing lost for 100 ms | no search |
|---|---|---|---|
| 2 Gbps | 4.34, 3.57, 3.43 s | 2.97, 3.12, 4.46 s | 2.65, 2.89, 2.89 s |
| 1.2 Gbps | | 3.59, 3.70, 3.86 s | 3.57, 3.82, 3.84 s |
| 500 Mbps | 5.80, 5.47, 5.59 s; 309 to 321 MB | 6.00, 6.22, 7.33 s; 343 to 376 MB | |

In the third round of the middle column the machine was short of processors. That signal was too strict: at 500 Mbps a brief gap stopped a search
that was paying well. So each grant now carries the share of the cap that has lately gone unused, averaged over 50 ms. The level rises
while that is under a tenth, and falls the faster the further it is above.

The aim is that at no cap may the search make a drain more than 3% longer, and **that is not shown**: by medians it made the drain 6% shorter at 2 Gbps
and 3.04% longer at 500 Mbps, and runs of the same code differ by more than that. These are the 24 domains of `bench/libvirt/fleet.toml` at `a7b5c19`, with and without
the search, timed alternately on 32 cores with a new seed each time; every audit passed, but the first round was contended (its processors waited for the host's
25 s with the search and 126 s without, against at most 0.5 s later). The cap hardly limits these drains, whose floors are 1.8 and 7.3 s, so they say little about a full uplink.

| cap | search | drain, s | core, MB | CPU, s | pause p50, ms |
|---|---|---|---|---|---|
| 2 Gbps | with | 14.16, 9.91, 10.46 | 482, 483, 484 | 61, 51, 53 | 163, 190, 159 |
| | without | 18.75, 11.12, 10.22 | 492, 490, 501 | 83, 53, 50 | 189, 143, 150 |
| 500 Mbps | with | 12.56, 10.40, 11.11 | 431, 421, 436 | 62, 58, 55 | 160, 152, 168 |
| | without | 14.93, 10.09, 10.79 | 501, 487, 488 | 66, 48, 52 | 205, 137, 170 |
