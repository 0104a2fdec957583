# The daemon cannot start on a dead `data_dir`
Cause: vault. State: partly fixed.

**How it showed.** A daemon that was restarted on a dead disk exited at once, so its host could not be drained.
**What caused it.** Reading the mark and listing the vault threw.
**The fix.** An unreadable mark counts as none. An unreadable vault stores nothing, says that it cannot tell what it has, and is listed again later. A
host with `libvirt_uri` still does not start: it keeps its notes about domains on that disk, and must not act without them.
**The test.** `tests/defects/vault/dead_vault_disk_keeps_the_daemon_down.py`. Still open:
`tests/defects/vault/dead_disk_keeps_a_libvirt_hosts_daemon_down.py`
