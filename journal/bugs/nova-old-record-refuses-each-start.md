# An instance cannot be started while its former source's nova-compute is dead
Cause: down. State: fixed.

**Found by.** An independent review of the connector to Nova.
**How it showed.** It was only read. After Nova had moved it on, each start was refused.
**What caused it.** The ledger's record names the first destination until the source ends its claim.
**The fix.** The ledger is not asked about a start at home if no live migration has followed the instance's arrival.
**The test.** `test_an_old_record_does_not_stop_an_instance_that_nova_has_moved_on`
