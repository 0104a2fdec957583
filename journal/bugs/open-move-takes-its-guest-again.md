# An open `vm move` takes its guest again
Cause: answers. State: fixed.

**Found by.** An independent check of clients' requests.
**How it showed.** A guest that was moved back was taken away again. Two open moves passed it to and fro 17 times.
**What caused it.** A route applied whenever its guest was on its source.
**The fix.** A route is done once one of its moves has committed.
**The test.** `tests/defects/routes/open_move_takes_its_guest_again.py`
