# To renew Gangway's intermediate with openssl makes all that it has signed invalid
Cause: store. State: fixed.

**Found by.** The script of [another bug](renewed-intermediate-stops-the-store.md), which could no longer set its case up. No release had this bug.
**How it showed.** Every control host was refused with "unknown ca".
**What caused it.** An authority's key had a random identifier, which each certificate repeats. openssl gives the renewed one the hash of its key.
**The fix.** Gangway uses that hash too.
**Its cost.** 12 bytes for each identifier in a handshake.
**The test.** `Supervisor.EachMemberRestartsForARenewedIssuer`
