# Where an arriving guest's memory lands

**The problem.** The kernel allocates a page by the thread that touches it first: its core, its memory policy and its cpuset. Only a mapping's own policy overrides that.
In `virsh migrate` that thread is QEMU's. Ours is in `gangwayd`, so [a pinned guest's memory landed beside the daemon](bugs/memory-arrives-on-the-wrong-numa-node.md).

| option | why not, or why |
|---|---|
| Read `<numatune>` and the pins from the XML | libvirt turns them into affinities, policies and cgroups differently by version and mode, and numad and hooks add more. The kernel has the result |
| Have QEMU touch the pages, by a call that `ptrace` makes it run | Exact, but it stops QEMU's main thread for as long as the allocation takes, and `track_writes = false` forbids it |
| `move_pages` afterwards | It copies all memory once more, and needs the room on both nodes |
| Run our threads on QEMU's own cores | Exact for pins, but a move would have one `emulatorpin` core, and would disturb cores that were set aside |
| **Take QEMU's setting, on our own cores** | Chosen. The others were not built |

`imitate()` is a pure function of the two threads' settings. If the daemon has cores on the guest's nodes, it runs on those, and the kernel then decides as it would for QEMU.
If not, a policy has to say it. A policy can name the best node or the permitted ones, but not both. So for a guest that is pinned to one of several permitted nodes, it prefers that node while that has 256 MiB free, and then binds to all of them.
To bind to the one node would call the OOM killer where QEMU would have spilled.

A policy cannot leave the daemon's own cpuset. If that has none of the guest's nodes, the host refuses the domain, and says what to change.

**Cells.** A cell with `strict`, `preferred` or `interleave` has a mapping with its own policy. One with `restrictive` has none, and QEMU's migration puts it by the main thread's cpuset, as we do.

**Cost.** A host with one node does nothing. On others each batch of pages makes three system calls to read the thread's setting, and four more if that must change.
A worker that serves one guest keeps the result of `Memory::join_numa_nodes()`, and then makes none. No time was measured, since the only host with two nodes was emulated.

**A wrong guess.** Writes seemed to be all that allocates. A read of a hole in shared memory does too, so such reads take the setting as well.
