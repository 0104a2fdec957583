# Paths with a delay

**The problem.** On separate machines a drain at 80 Gbps took three times as long as `virsh migrate`, with five of each source's eight cores idle.
A round trip there takes 2 ms when idle, and 8 to 25 ms under load. In the lab it takes 0.1 ms, which had hidden three faults.

| fault | how it showed | the change |
|---|---|---|
| A lane asked for its next grant only when the last frame was in its socket | moves waited for grants for 50 to 90% of their time, with the uplink at under 10% | a fast sender keeps a stock of grants while the cap is ample |
| A lane had 512 KiB in flight, and more lanes came only above 50 MB/s each | the slow moves stayed at two lanes, and 30 to 40 MB/s | 1.25 MiB, and more lanes once a fifth of that is used |
| Jobs that woke late passed for a shortage of cores | 42 GB crossed, where the plan had 32 | no cheaper codec while replies wait for the network |

A stock is kept only while the cap is ample, since a grant counts until a second after its release. To hold each for 40 ms more would cost a full uplink 4%.

## What each round gained

Twelve domains of 8 GiB left three hosts for six, each with eight cores. Each row ran on another set of machines, whose pairs carried 100 to 390 MB/s. `virsh migrate` took 39 and 44 s on the first set.
The times say little, since redirects and aborted moves made up to half of each drain. Those were [mended apart](overload.md).

| with | drain, s | core, GB | what changed |
|---|---|---|---|
| nothing | 122, 115 | 42 | |
| the three changes above | 99, 115 | 45, 46 | waits for grants fell to 10 to 20%, and every move got eight lanes. But one that ran alone sent 50 to 70 MB/s |
| a window that survives a stall | 137 | 47 | such a move sent 95 to 130 MB/s, where plain TCP sent 149. All bytes had crossed after 77 s |
| the same, with two lanes at most | 120 | 40 | 55 to 60 MB/s. Eight lanes stay |
| zstd on a host with idle cores, and a window that narrows while pulls take over 150 ms | 109 | 38 | |
| the same, with CUBIC in place of BBR | 112 | 37 | nothing clear, so the host's choice stays |

**The window collapsed.** With larger lanes, 2 to 12% of the bytes of some were sent again. The window took the longest queue of any lane for the path's, and cut itself once for each offer that one stall had delayed.
Now the median lane counts, and one stall narrows the window only gently. It then grew too wide, and its pulls of 300 to 1,000 ms delayed other guests' pauses. The limit of 150 ms is for that.

**A wrong guess:** that a queue at the sender shows a thin link. Most of that queue is in the sockets. The next rule asked whether the host lacks cores or has a limit on CPU, but every drain has one by default.
It now asks whether that limit has delayed a job.

The lab cannot delay packets, since its kernel may lack `netem`. So `tests/unit/rack/pacer_test.cc` has a leader that answers in rounds, and the tests of `SendWindow` and `CodecPolicy` model such a path.
