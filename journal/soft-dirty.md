# The short pause before Linux 6.7

Debian 12's own kernel has no asynchronous write protection, so each pause there read all memory.

| source of evidence, in a prototype | outcome |
|---|---|
| synchronous write protection | Each first write waits for the daemon, and KVM's stores fail with the descriptor that an unprivileged QEMU may make |
| the pages that QEMU sends again | It missed up to 12,981 changed pages |
| **soft-dirty bits** | Chosen, for private anonymous memory without KSM |

The bits cannot be read and cleared in one step. So they are cleared only before a sweep of all memory: at the source before a quiet stop, and at the destination when over a sixteenth of its pages have them. A huge page has one bit, so those that are written are split first.

Any program of root's can clear them too. To look for a page that has lost its bit would not do, since a hot page gets it back. So the agent writes one unchanged byte to the header of QEMU's program, and each scan ends by checking that page's bit.

Under the emulated KVM host with Linux 6.1, two moves of a guest with vhost-net, a balloon and a disk arrived byte for byte. Their pauses read at most 3,820 of 65,536 pages at the source. `tests/kvm/campaign` also has cases with swap, with KSM, and with a program that clears the bits.

Each of those cases then made one move, and no page differed. The plain one read 3,962 pages in its pause, and the one with swap and free page reporting 4,855. With KSM, and with cleared bits, both ends read all memory.

KSM that root starts and undoes between two inspections [shows in the kernel's counters](bugs/ksm-that-is-undone-in-a-move-goes-unnoticed.md).
