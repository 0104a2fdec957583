# A guest that is isolated after its move shares its pages until the drain ends
Cause: hostile. State: fixed.

**Found by.** An independent review of the guards.
**How it showed.** An open drain had moved a guest, and `vm label --isolated` succeeded. Another tenant's guest then found 1,129 pages in that rack, against 16 in the control.
**What caused it.** Only staged pages had owners, and so could be withdrawn. What a move had brought stayed in its drain's index.
**The first fix.** `vm label` refuses to isolate a guest that an open drain has moved or tried to move. Gangway cannot refuse `virsh metadata`.
**The second fix.** The coordinator names each such move to the rack that it entered (`control/drain/withdrawals.h`). Its destination stops supplying what that move brought, from the guest and from the page cache.
A log does not say whose its pages are. So mirrors, and a daemon that has restarted, stop reading all logs which that host wrote in the drain. The index needs no change: whoever is sent to a holder in vain takes its place.
**The other ways.** To stop serving all of that host's pages is simpler, but its other guests' pages would cross again for the rest of the drain. A new secret for the drain would make every page cross again, and hide that from the count.
**The cost.** Withdrawn pages cross again for the next guest that has them, and are counted with that cause. As with staged pages, a host that the coordinator cannot reach withdraws nothing until it can.
**The test.** `test_a_domain_that_is_isolated_after_its_move_shares_its_pages_no_longer` in `tests/e2e/test_isolated_tenant.py`, and `PageCacheTest.AWithdraw*`
