# Huge pages, vhost-user and Ceph

**Huge pages** were only refused: the full read already covered them. The work was placement.

| a host reports | outcome |
|---|---|
| whether it has enough free, as the answer to a need | A plan would send it ten domains that each fit alone |
| its free pages | An arriving domain would count twice: as reserved, and as no longer free |
| **what its domains have, and what is free** | Chosen. The sum stands still during moves, and leaves out a switch's pages. The coordinator subtracts its loads and reservations, as for memory |

Ordinary memory is one more pool on such a host, since its huge pages are lost to other guests. Pools of single NUMA nodes are not planned for.

**vhost-user** interfaces need an entry only for their socket. Such disks stay refused, since nothing shows that another host's server has the same data.

**Ceph** moved already, but a wrong key or a missing route showed only in Prepare, which hung for 50 s. A destination now asks `qemu-img` for an image that does not exist, for up to 4 s. That uses QEMU's own driver, takes no lock, and serves a whole pool. Linking librados would burden every host, and starting a small domain would make the dry run act.

`tests/libvirt/services` moves a Linux guest on Ceph 16 and behind DPDK 22, with libvirt 9.0 and 11.3.
