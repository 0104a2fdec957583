# A port that is deleted during a move stays in the guest, which never moves again
Cause: meanwhile. State: fixed.

**Found by.** An independent review of the driver's gate.
**How it showed.** A tenant deleted a port while Nova completed a move. The domain kept the interface, and each later migration failed, since Nova had no port for it.
**What caused it.** Neutron's and Cinder's events did not pass the gate, and so acted on the source alone. The gate listed `extend_volume` and `power_update`, but only the manager itself calls those, and its own calls pass.
**The fix.** Three kinds of event become orders, which wait and follow the guest. Each carries the ports that Nova knew when it came, since a move renews that cache. The lab's volumes cannot be extended, so only the deletion was tried.
**The test.** `test_a_ports_deletion_follows_the_guest_and_delays_no_other_event`, and `tests/defects/nova/deleted_port_stays_in_a_moved_guest.py`
