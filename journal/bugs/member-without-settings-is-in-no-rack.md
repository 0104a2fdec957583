# A rack is called safe with a member of the store whose control daemon has never run
Cause: safe. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** One other member was down. The rack was called safe, and the store stopped without it.
**What caused it.** A member's rack is in its control daemon's settings. One that had published none was taken to be in no rack.
**The fix.** It may be in any rack, as one that names none may.
**The test.** `tests/defects/safe/member_without_settings_is_in_no_rack.py`
