# Any tenant can stop every drain with one server group
Cause: hostile. State: fixed.

**Found by.** An independent review of `67402373` on a real cloud.
**How it showed.** "Nova's answer is not JSON".
**What caused it.** The parser refuses a number that overflows a double.
**The fix.** Runs of digits are cut at 100, and the value is clamped.
**The test.** `tests/defects/nova/one_server_group_blocks_all_drains.py`
