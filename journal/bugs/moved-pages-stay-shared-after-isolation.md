# A guest that is isolated after its move shares its pages until the drain ends
Cause: hostile. State: partly fixed.

**Found by.** An independent review of the guards.
**How it showed.** An open drain had moved a guest, and `vm label --isolated` succeeded. Another tenant's guest then found 1,129 pages in that rack, against 16 in the control.
**What caused it.** Only staged pages have owners, and so can be withdrawn. What a move has brought stays in its drain's index.
**The fix.** `vm label` refuses to isolate a guest that an open drain has moved or tried to move.
**The cost.** That label must wait for the drain's end.
**What is left.** Gangway cannot refuse `virsh metadata`. Withdrawing those pages was not tried: the logs, their mirrors and the caches would each need lists of owners.
**The test.** `tests/defects/guards/moved_pages_stay_shared_after_isolation.py` requires the refusal, and then shows what is left.
