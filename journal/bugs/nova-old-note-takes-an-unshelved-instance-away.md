# An old note takes an unshelved instance away from its host
Cause: deleting. State: fixed.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** When `gangwayd` started, Nova's record changed to a host that had no such guest, and the port lost its only binding. A hard reboot ended in ERROR, while the guest ran on.
**What caused it.** `Records.settle` knows a later order only by its migration, and an unshelving has none. It compares `launched_at` only with what it has just read.
**The fix.** An instance that was launched after the migration began is at home wherever Nova has it.
**The test.** `tests/defects/nova/old_note_takes_an_unshelved_instance_away.py`, and `test_a_late_repair_leaves_an_instance_that_was_unshelved_on_its_source`
