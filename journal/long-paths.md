# Paths with a delay

**The problem.** On separate machines a drain at 80 Gbps took three times as long as `virsh migrate`, with five of each source's eight cores idle.
A round trip there takes 2 ms when idle, and 8 to 25 ms under load. In the lab it takes 0.1 ms, which had hidden three faults.

| fault | how it showed | the change |
|---|---|---|
| A lane asked for its next grant only when the last frame was in its socket | moves waited for grants for 50 to 90% of their time, with the uplink at under 10% | a fast sender keeps a stock of grants while the cap is ample |
| A lane had 512 KiB in flight, and more lanes came only above 50 MB/s each | the slow moves stayed at two lanes, and 30 to 40 MB/s | 1.25 MiB, and more lanes once a fifth of that is used |
| Jobs that woke late passed for a shortage of cores | 42 GB crossed, where the plan had 32 | no cheaper codec while replies wait for the network |

A stock is kept only while the cap is ample, since a grant counts until a second after its release. To hold each for 40 ms more would cost a full uplink 4%.
