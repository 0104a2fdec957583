# After an aborted move, a domain that `virsh migrate` brings to the same host can be forgotten
Cause: down. State: open.

**How it showed.** In the check of the promises, a domain's new host lost power 1.4 s after `virsh migrate`. The domain left the list, and stayed shut off there. Its definition and disks are kept, and `virsh start` brings it back.
**What caused it.** libvirt's hook notes that a domain [runs unseen](domain-is-forgotten-before-its-new-host-has-seen-it.md) only if it has no note of arrival. A move that is aborted leaves that note until the host reboots.
**What was tried.** Nothing yet. The destination should remove the note once the move is known to be aborted and its copy is gone; after a commit the note is still needed.
**The test.** `tests/defects/down/aborted_move_hides_a_later_migration.py`
