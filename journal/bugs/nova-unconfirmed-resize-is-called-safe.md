# The source of an unconfirmed resize is called safe
Cause: safe. State: fixed.

**Found by.** An independent review of the connector to Nova.
**How it showed.** It was only read. A revert would end the guest, and then wait for a host that is off.
**What caused it.** An allocation counted only while its instance had a task.
**The fix.** It also counts in VERIFY_RESIZE.
**The test.** `NovaTest.IsNotSafeWhileNovaMayStartAnInstanceThere`
