# A revoked intermediate is still trusted
Cause: hostile. State: open.

**Found by.** An independent review of authorities and revocation.
**How it showed.** The root of a site's own authority revoked the intermediate that signs its administrators. The daemon loaded that entry, and went on obeying them.
**What caused it.** `verify_unrevoked()` and `Credentials::is_revoked()` compare only the serial of the holder's own certificate.
**The test.** `tests/defects/guards/revoked_intermediate_is_still_trusted.py`
