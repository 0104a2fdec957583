# A redirect leads to the wildcard address
Cause: answers. State: fixed.

**Found by.** The independent review of clients of release 0.2.0.
**How it showed.** With `api = "0.0.0.0:7443"`, the other control hosts redirected to that address. The election also tells machines apart by it.
**What caused it.** The address was advertised as it was written.
**The fix.** An API that listens on all addresses is advertised at the host's own `address`.
**The test.** `tests/defects/answers/redirect_leads_to_the_wildcard_address.py`
