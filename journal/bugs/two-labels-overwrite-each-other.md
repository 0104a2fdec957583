# Two `vm label` commands overwrite each other
Cause: answers. State: fixed.

**Found by.** An independent review of the clients and the API.
**How it showed.** `--isolated` succeeded, and a slower `--group` then removed the isolation.
**What caused it.** Each call reads all of a domain's labels and writes them back, and two could run at once.
**The fix.** They take turns.
**The test.** `tests/defects/answers/two_labels_overwrite_each_other.py`
