# A destination is given other tenants' pages
Cause: hostile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A destination reported its image lost, was given a replica of the previous one, and found about 200 private pages of other tenants in it.
**What caused it.** An image used the frames of any guest that had brought one of its pages first, and a replica is made of whole frames.
**The fix.** An image uses only frames that were written for its own tenant, so no replica holds another's pages. Pages still cross the core once.
A host and its mirror store a common page once for each tenant, and no longer once. With three tenants, the vaults of `demo` took 1,018 MB, where they had taken 980 MB (one run each).
Images that were made before keep their frames until their guests move again.
**The test.** `tests/integration/agent/vault_test.cc::ShareFramesOnlyWithinATenant`
