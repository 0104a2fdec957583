# A revoked administrator's export goes on
Cause: hostile. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** An export of a guest's memory that was open at the revocation ran to its end.
**What caused it.** The certificate was checked once for each request.
**The fix.** It is checked before each part of a long reply.
**The test.** `tests/defects/hostile/revoked_administrator_goes_on_exporting.py`
