# A revocation during a change of authority readmits those revoked before
Cause: hostile. State: fixed.

**Found by.** An independent review of authorities and revocation.
**How it showed.** After step 1 of "Replacing the authority", a name of the new authority was revoked, and its `revoked.pem` was copied out as the command says. An administrator whom the old authority had revoked then changed a group.
**What caused it.** `certs revoke` and the manual say to copy one authority's list over a file that holds two. A daemon accepts a file with no list for a root that it still trusts, and forgets what it knew to be revoked.
**The fix.** The manual and the command say to copy both lists, and `certs revoke` keeps a list that was appended to its own. A daemon keeps an authority's list that a new file lacks, until it restarts.
**The test.** `tests/defects/guards/change_of_authority_readmits_a_revoked_administrator.py`
