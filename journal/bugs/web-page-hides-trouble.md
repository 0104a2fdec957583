# The web page hides trouble, and stops at a renamed rack
Cause: answers. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `b4a655e` first describes it.
**How it showed.** The page showed no broken promise, unreadable record, doubled or unmanaged guest, and was green with guests `stopped`. After a rack was renamed it drew nothing until a reload.
**What caused it.** It did not read those fields, and laid out its map again only when the hosts' names changed.
**The fix.** It shows them, and also goes by the racks' names.
**The test.** `tests/e2e/test_web_page.py`
