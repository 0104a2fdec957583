# A source undefines a domain because a third host lists it
Cause: deleting. State: fixed.

**Found by.** Two independent reviews of `67402373`, and the simulator.
**How it showed.** The destination was confirmed off at the handover. A third host had the definition that `virsh migrate` leaves behind, or only an old list. The source undefined the domain, and the drain said "safe".
**What caused it.** Any listed definition counted as proof that others had migrated the domain on. A failed answer counted as a fresh one, and kept the old list.
**The fix.** That verdict is gone. A third host that has the domain, or has not just answered, only makes the return wait for `vm settle`. See [the design](../recovery-without-guesses.md).
**The test.** `tests/defects/sight/old_definition_keeps_a_domain_from_returning.py`, `tests/defects/sight/stale_list_keeps_a_domain_down_and_loses_its_checkpoints.py`
