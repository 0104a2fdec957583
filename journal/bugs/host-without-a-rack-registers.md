# A host's certificate without a rack registers in a rack with no name
Cause: answers. State: fixed.

**Found by.** An independent review of the store and its certificates.
**How it showed.** A site's own authority left `L` out, and the host was listed in a rack called "".
**What caused it.** A missing field was read as an empty one.
**The fix.** Such a certificate is refused, by its holder and by every peer. Of two `L`s the first still counts.
**The test.** `ConfigTest.AHostsCertificateMustNameARack`
