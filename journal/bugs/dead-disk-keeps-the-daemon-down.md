# The daemon cannot start on a dead `data_dir`
Cause: vault. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A daemon that was restarted on a dead disk exited at once, so its host could not be drained.
**What caused it.** Reading the mark, listing the vault and listing the pending hooks threw.
**The fix.** An unreadable mark counts as none. An unreadable vault stores nothing, says that it cannot tell what it has, and is listed
again later. A host with an `after_move` hook starts too, but moves no domain while it cannot note that the hook is due.
**The test.** `tests/defects/vault/dead_vault_disk_keeps_the_daemon_down.py`, `tests/defects/vault/dead_disk_keeps_a_libvirt_hosts_daemon_down.py`
