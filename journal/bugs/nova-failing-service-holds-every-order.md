# An instance takes no order for as long as Neutron or Cinder fails its repair
Cause: stalls. State: fixed.

**Found by.** An independent review of the design, by reading. It was a known issue.
**How it showed.** Cinder's storage failed each disconnection, and a move was aborted. The owner's reboot never began.
**What caused it.** Orders wait for the repair, which skipped only 400 and 404, and stopped at its first other failure. Nova's own records came last in it.
**The fix.** After 30 s Nova's own records are settled, and orders go ahead. The ports and volumes are mended in the background, from a note on disk. See [the decision](../nova-postponed-repairs.md).
**The test.** `tests/nova/outage_cases.py`; `tests/defects/nova/failing_cinder_holds_every_order.py` on a cloud.
**What it cost.** One more read of the mappings for each migration. Orders still wait if Cinder cannot be read and nobody knows the source's mappings, as after a restart of its nova-compute in the preparation.
