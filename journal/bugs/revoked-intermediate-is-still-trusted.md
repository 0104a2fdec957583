# A revoked intermediate is still trusted
Cause: hostile. State: fixed.

**Found by.** An independent review of authorities and revocation.
**How it showed.** The root of a site's own authority revoked the intermediate that signs its administrators. The daemon loaded that entry, and went on obeying them.
**What caused it.** `verify_unrevoked()` and `Credentials::is_revoked()` compare only the serial of the holder's own certificate.
**The fix.** Each intermediate of a chain is looked up in its issuer's list, for new connections and old ones.
**The test.** `tests/defects/guards/revoked_intermediate_is_still_trusted.py`
