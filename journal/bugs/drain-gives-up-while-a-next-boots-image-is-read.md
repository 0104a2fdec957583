# A drain gives up while an image of the next boot is read
Cause: stalls. State: fixed.

**Found by.** An independent review of what follows a domain.
**How it showed.** Both hosts had a true copy of a running domain's next medium. With 40 GiB the drain gave up after 2 minutes, and said only that the source had not started its move. With 24 GiB it aborted four moves, and then gave up.
**What caused it.** `read_copies()` and `check_copies()` fail after 10 s. The destination begins only when the source has ended, and the reading does not count as progress.
**The fix.** `CopyGate` runs the dry run's comparison before the move is ordered, so both hosts read at once. Each further percent is progress, and the drain says which file it waits for. For a shut-off domain, an attempt that has read further does not count as failed. `CopyComparisonTest` has the short test.
**The test.** `tests/defects/belongings/drain_gives_up_while_a_next_boots_image_is_read.py`
