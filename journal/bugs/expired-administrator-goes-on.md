# An administrator whose certificate has expired goes on giving orders
Cause: hostile. State: fixed.

**Found by.** An independent review of authorities and revocation.
**How it showed.** A client kept its HTTPS connection in use. After its certificate of one day had expired, it still changed groups.
**What caused it.** `Server::answer_all()` checks revocation at each request, but not expiry.
**The fix.** Each request, and each part of a long reply, checks the expiry too.
**The test.** `tests/defects/guards/expired_administrator_goes_on_giving_orders.py`
