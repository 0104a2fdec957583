# After an aborted move, a domain that `virsh migrate` brings to the same host can be forgotten
Cause: down. State: fixed.

**Found by.** An independent check of the promises.
**How it showed.** In the check of the promises, a domain's new host lost power 1.4 s after `virsh migrate`. The domain left the list, and stayed shut off there. Its definition and disks are kept, and `virsh start` brings it back.
**What caused it.** libvirt's hook notes that a domain [runs unseen](domain-is-forgotten-before-its-new-host-has-seen-it.md) only if it has no note of arrival. A move that was aborted left that note until the host rebooted.
**The fix.** The destination removes the note when it fails to start the move's copy, or has destroyed a copy that the ledger refused. After a commit the note is still needed. It costs nothing.
The daemon may be down as the copy ends. So the hook itself notes that end, and no longer heeds the note. The note names its guest, and the next daemon removes it once the ledger has refused that instance.
**The test.** `tests/defects/down/aborted_move_hides_a_later_migration.py`, `tests/defects/down/killed_destination_keeps_its_note_of_arrival.py`, `tests/e2e/test_restart_traces.py::test_a_copy_that_ended_with_its_daemon_hides_no_later_migration`.
**Later.** `aborted_move_hides_a_later_migration.py` was deleted with the feature that it tested. `tests/e2e/test_domain_unsettled.py` has replaced `killed_destination_keeps_its_note_of_arrival.py`.
