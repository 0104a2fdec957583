# One busy domain makes the daemon refuse to resume another
Cause: paused. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A pause lasted 47 s under a limit of 2 s, while libvirtd answered in 2 ms.
**What caused it.** A list of domains hung on another domain's lock, and an overdue call about the host failed all calls.
**The fix.** It fails only other such calls. Later calls use a new connection, since libvirtd serves only five calls of one at a time.
**The test.** `tests/unit/guest/connection_test.cc::Connection.AListThatHangsHoldsUpOnlyOtherLists`
