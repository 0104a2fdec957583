# `certs revoke --superseded` after a failed issue revokes the certificate in use
Cause: hostile. State: fixed.

**Found by.** A developer, who tried a lead of an independent review.
**How it showed.** `certs issue` could not write its key. `certs revoke --superseded` then kept the certificate that nobody has, and revoked the one that the host still used.
**What caused it.** A serial number is recorded before its files are written, so that it can always be revoked. The last one was taken for the current one.
**The fix.** The role is now recorded last, and so shows that the issue has finished. If the last one has not, the command refuses.
**The test.** `CredentialsTest.AnIssueThatHasFailedSupersedesNothing`
