# A replaced control host hides its successor's rack
Cause: safe. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** control-3 was replaced by a machine in another rack, and the old machine was switched on again. Two racks with two of the three members were then both called safe, and switching them off stopped the store.
**What caused it.** The old control daemon kept writing its own rack into the settings of that name, and the coordinator believed any such record.
**The fix.** The record says at which address its writer has its member. If the coordinator has that member elsewhere, it may stand in any rack.
And a control daemon does not write its record while etcd lists a member of its name at another address.
**Its cost.** One field of the record, and one call to etcd before it is written. A successor's settings count only once its member has joined.
Still believed are a record of an earlier release, and the old machine's own record by the old machine as coordinator, if the successor's control daemon has never run.
**The test.** `StoreQuorumTest.AMemberWhoseRecordIsAnotherMachinesMayBeInAnyRack`, and `tests/defects/safe/replaced_control_host_hides_its_successors_rack.py`
