# Pages are pulled again when their instance dies
Cause: resends. State: fixed.

**Found by.** The independent checker.
**How it showed.** A destination's QEMU was killed, and the report had 1,213 `lacked_bases`.
**What caused it.** Later replies are decoded against the stored bases. But each base was checked against the instance's table of hashes, which takes no page after the death. That was found by reading; the run has not been repeated.
**The fix.** A base that the table lacks is hashed. The reply's own check of its bases still rejects a wrong one.
**The test.** `PageCodec.DecodesAgainstABaseThatTheSinksTableLacks`
