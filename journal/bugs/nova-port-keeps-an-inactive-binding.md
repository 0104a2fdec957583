# A port keeps an inactive binding if its instance is deleted in mid-move
Cause: meanwhile. State: fixed.

**Found by.** The campaign of faults on a real cloud.
**How it showed.** Nova took the source for dead, and deleted only its records. The port outlived the instance, with a binding at the move's other end.
**What caused it.** The repair found ports by their instance, and Neutron refuses to delete a binding of a port that has no compute owner.
**The fix.** Neutron's filter for a host matches inactive bindings too, so the repair needs no record of the port. It becomes the owner of each such free port, deletes the binding, and gives the port back. Each change names the revision that it has read. A port that another instance has taken loses the binding too, unless a migration of that instance may have made it.
**What failed.** Nova's rows of a deleted instance's ports cannot be read, even with `read_deleted`.
**The test.** `tests/defects/nova/deletion_reaches_no_host.py`, and `test_a_deleted_instances_port_loses_its_inactive_binding`
