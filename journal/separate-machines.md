# Domains on separate machines

## The questions

One machine of 32 cores and 125 GiB leaves two questions open. All its hosts share those cores, one memory bus and one disk, and it holds seven domains of 8 GiB with their copies.

| question | the smallest cluster that answers it |
|---|---|
| 0. Do the steps of `bench/machines/` work on machines that have none of our packages, and do the faults there reach every process of a host? What does a link carry? | 8 machines of 1 or 2 cores, with `rehearsal.toml` |
| 1. With its own cores, disk and link, does a source sustain the 1.15 GB of domains' memory a second that a cap of 80 Gbps needs? How does `virsh migrate` do there, and what are the machines' own limits? | 3 sources, since the machines are unequal, and twice as many destinations, as in Halvard's drain. Each has 8 cores. `sources.toml` |
| 2. Does a full rack leave within 1.15 times the floor? Do the promises hold there through a loss of power and a partition at peak? | 32 sources and 32 destinations, with 64 domains of 8 GiB. `rack.toml` |

Each cluster also has three small control hosts.
