# A host with an open drain's staged pages is called safe
Cause: safe. State: fixed.

**Found by.** An independent review of the pages of `67402373`.
**How it showed.** It was switched off, and 16,719 pages crossed again.
**What caused it.** A host left staged logs out of its list, even once a drain had adopted them.
**The fix.** It lists them from then on. They have no mirror, so that host is safe only once the drain has ended.
**The test.** `tests/defects/safe/host_with_an_open_drains_staged_pages_is_called_safe.py`
