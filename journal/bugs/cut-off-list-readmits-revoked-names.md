# A `revoked.pem` that is cut off in its second list readmits that list's names
Cause: hostile. State: fixed.

**Found by.** An independent review of authorities and revocation.
**How it showed.** The file lacked its last 100 bytes. The daemon logged "0 certificates are revoked now", and admitted a revoked administrator.
**What caused it.** `load_revoked()` in `src/net/identity.cc` takes any error after the first list for the end of the file. So does `lists_in()`, which merges the lists for etcd.
**The fix.** One function reads the lists, and refuses a file in which any is damaged.
**The test.** `tests/defects/guards/cut_off_list_readmits_a_revoked_administrator.py`
