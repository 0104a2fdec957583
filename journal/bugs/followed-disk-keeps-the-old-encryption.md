# A definition that follows a snapshot keeps the old image's encryption
Cause: boot. State: fixed.

**Found by.** An independent review of the fixes for domains.
**How it showed.** A domain with a LUKS disk got a snapshot as it arrived, and could not be started again.
**What caused it.** [The fix that follows such a snapshot](snapshot-of-an-arrived-domain-is-forgotten.md) replaced the disk's `<source>`, but not the `<encryption>` and `<auth>` beside it.
**The fix.** It takes those from the running disk too.
**The test.** `tests/defects/boot/followed_disk_keeps_the_old_encryption.py`
**Later.** `tests/e2e/test_domain_early_definition.py` has replaced `followed_disk_keeps_the_old_encryption.py`.
