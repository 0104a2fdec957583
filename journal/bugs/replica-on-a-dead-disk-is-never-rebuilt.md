# A replica on a dead disk is never rebuilt
Cause: vault. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A holder's disk answered EIO while its daemon lived. Nothing happened in 75 s, and the next lost disk lost the guest.
**What caused it.** Only a full disk reported no room. So the coordinator took the host for a good one, and asked no other.
**The fix.** All of a vault's I/O goes through `vault::Disk`, which knows of errors and hangs, and probes an idle disk. The host says so in its own
record, because a leader could lie about it to get a replica. Such a host is no good holder. It costs a small synced write every 20 s. A disk with one
bad sector takes no moves while its repair keeps failing.
**The test.** `tests/defects/vault/replica_on_a_dead_disk_is_never_rebuilt.py`, and the simulator's failing disks
