# A repeated acceptance goes by an older mark
Cause: doubled. State: fixed.

**Found by.** An independent review of the fixes for old orders.
**How it showed.** A host had been off since before another was added. A backup was accepted, and again when that host returned. A guest that had waited for the silent added host
was started a second time. If the added host was up, no place was ever called safe again.
**What caused it.** Each acceptance took the lost store's hosts from the latest mark of those that disputed the store then. The earlier mark was not consulted for guests, and was erased once all hosts were back.
**The fix.** The latest mark of all acceptances stays in `former/latest`, and guests and places both go by it. It is replaced only by a later mark, or one of [a later loss](mark-of-an-earlier-loss-ends-the-wait.md).
**Its cost.** One more record. If the hosts have changed since the first acceptance, a guest that is down at a repeated one waits for `gangway vm reboot`.
**The tests.** `tests/defects/doubled/repeated_acceptance_of_a_backup_doubles_a_guest.py` and `tests/defects/safe/repeated_acceptance_of_a_backup_waits_for_ever.py`
