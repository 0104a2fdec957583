# `certs init` replaces an authority whose key is kept elsewhere
Cause: deleting. State: fixed.

**Found by.** An independent review of the clients and the operator's tools.
**How it showed.** With `ca.key` taken offline, `certs issue` advised `certs init`. That overwrote `control-ca.key`, the revocations and the list of what had been issued.
**What caused it.** Only `ca.key` counted as a sign of an authority.
**The fix.** Either key counts, and so does `issued.txt`. A key that is missing is named.
**The test.** `CredentialsTest.AnAuthorityWhoseKeysAreKeptElsewhereIsNotReplaced`
