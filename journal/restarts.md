# A page cache that outlasts its daemon

**The problem.** A destination's restart lost all that its open moves had pulled. With two domains of 1 GiB, 38% of the drain's bytes crossed again. [The cache](page-cache.md) takes gigabytes a second, so it must keep its huge pages and its one copy.

## Where the pages lie

Sixteen threads on three cores copied 3 GB in pieces of 600 kB into a `vault::Arena`. The kinds ran alternately.

| memory | CPU seconds for each GB, if the machine's hypervisor has the pages | if it has to fault them in | |
|---|---|---|---|
| anonymous, with huge pages, as before | 0.128 to 0.137 | 3.6 to 4.0 | ends with the daemon |
| a memfd | 1.3 to 1.6, in runs that did not tell the two apart | | It gets huge pages only if `shmem_enabled` is changed for the whole host |
| **a private tmpfs with `huge=advise`, mounted nowhere** | 0.124 to 0.136 | 3.5 to 4.3 | Kept. It needs root, as domains do |

My first runs showed the tmpfs up to 25 times as fast as anonymous memory. That was their order: it always ran just after the other had freed its pages.

A frame's label is one `pwrite` to a second file, which takes 2.7 µs on the loop. With labels between the frames, a thread that was killed in its copy would have hidden all later frames of its slab.

## Who keeps them

| option | why not |
|---|---|
| A file under `/run` or `/dev/shm` | It has a name, and nothing removes it if the daemon never returns |
| systemd's store of descriptors | The daemon also runs without systemd, as in the lab |
| A child that shares the daemon's address space | It would keep the daemon's keys and its guests' mappings too, and the kernel's killer ends both together |
| **A small process with the two descriptors** | Kept. The kernel frees the memory when the last of them is closed, however that happens |

## What is still lost

- Frames that have left memory and not yet reached the disk: at most 24 MiB.
- Patches, once anything has spilled. Their bases are in the earlier daemon's log.
- Whatever other moves need while no daemon runs.

In `rough`, the plan did not fit the destinations' memory, so their caches had spilled everything, and the restarted daemons took over no frame. They listed their logs for up to 1.8 s, while a retry could already begin. A move now waits for that list.
