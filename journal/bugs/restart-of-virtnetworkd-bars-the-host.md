# A restart of virtnetworkd bars its host
Cause: answers. State: fixed.

**Found by.** A trial with libvirt's modular daemons.
**How it showed.** After that restart, Gangway said "r02-h01 has no network lan" until `gangwayd` was restarted. The network was active.
**What caused it.** virtqemud opens its link to another daemon once for each client, and `gangwayd` keeps its connection. Any lookup that failed was taken for absence.
That also dropped a need of a domain's next boot, a comparison of secrets, and a neighbour's volume, each in silence.
**The fix.** Only libvirt's own "no such object" is absence. Any other failure is tried once more on a new connection, which then replaces the old. If that fails too, the host says that it cannot tell, and only for the needs that it was asked about.
**The test.** `Lookups.*`. Debian ships no modular daemons, so those break the lookups of one connection.
