# Resends go uncounted, and the count is called exact
Cause: resends. State: fixed.

**Found by.** An independent review of the data path of `67402373`.
**How it showed.** 24,918 pages crossed twice, and the report said 58. After a move that was never committed it said 0, for 86.
**What caused it.** Only the sources of decided moves and of a staging's present guests were asked what they had sent.
**The fix.** A staging keeps its former sources, and uncommitted moves count too. If the rack may have forgotten, the count is exact only when each source has answered.
**The test.** `tests/defects/resends/resends_after_an_uncommitted_move_are_called_zero.py` and `tests/defects/resends/resends_of_a_former_source_are_not_counted.py`
