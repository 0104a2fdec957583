# A console token still leads to the source after a repair has completed a migration
Cause: hostile. State: fixed.

**Found by.** An independent review on a real cloud, by reading.
**How it showed.** Only in a test of the driver. By Nova's source, the token's owner could reach another guest that had got that VNC port at the source.
**What caused it.** Nova's completion revokes the tokens near its end. The repair, which stands in for it after a crash, did not.
**The fix.** The repair revokes them unless Nova has completed the migration itself.
**The test.** `test_no_console_token_leads_to_the_host_that_the_guest_has_left` in `tests/nova/repair_cases.py`.
**What it cost.** Nothing.
