# A rack is called safe while the spare copy of a committed move is paused there
Cause: safe. State: fixed.

**Found by.** The ninth independent check of the promises.
**How it showed.** An emulated guest's paused copy lived for 0.9 s after its rack was called safe. On a source that is cut off it lives until the cut ends. Promise E1 is worded "no paused copy".
**What caused it.** "Safe" goes by the ledger, which drops the source at the commit. For domains the source's libvirt is asked too.
**The fix.** A drain that is about to end asks each source of an emulated guest what it still runs, and waits up to a minute for "nothing", or for `confirm-off`. Otherwise it ends as not safe.
A later drain asks the same hosts, until one has found them safe. A domain's source must have settled its move.
**Its cost.** One more question at the end of a drain. A source that lost power after its last handover must be confirmed off.
**The test.** `test_a_rack_is_not_safe_while_a_paused_copy_may_live_there` in `tests/e2e/test_lost_hosts.py`
