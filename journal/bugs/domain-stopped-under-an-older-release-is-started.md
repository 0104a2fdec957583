# A domain that was stopped under an older release is started again
Cause: boot. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** The control hosts had been upgraded, and a host still ran 3253054. A domain was destroyed there. The host rebooted into this release, and started it.
**What caused it.** That release's hook notes no stop, and its daemon could no longer report one.
**The fix.** If an earlier release wrote the record, the host also reads libvirt's log of the domain. It gives the domain up if its last run was shut down or destroyed.
**Its cost.** That log is not synced. So under such a record, a stop or a start in the last half minute before a loss of power can be missed.
**The test.** `tests/e2e/test_old_orders.py`, `test_a_domain_that_was_stopped_under_an_earlier_release_stays_stopped`
