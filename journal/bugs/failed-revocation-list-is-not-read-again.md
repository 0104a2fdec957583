# A list of revocations that fails to load once is never read again
Cause: hostile. State: fixed.

**Found by.** An independent review of the leads that `67402373` had left.
**How it showed.** A coordinator had no free descriptor as `revoked.pem` was replaced. The revoked administrator kept her access.
**What caused it.** The file's stamp was noted before it had been loaded.
**The fix.** The stamp is noted after a success. A failure is logged once, and tried again at each look. The same holds for a daemon's own certificate.
**The test.** `CredentialsTest.AListThatCouldNotBeOpenedIsTriedAgain`
