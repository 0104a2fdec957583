# A report lacks the pages of a source whose daemon has died
Cause: answers. State: fixed.

**Found by.** An independent check of the promises.
**How it showed.** A source's daemon died late in a move. The drain's totals lacked all that this move had sent, and the report said that they may.
**What caused it.** Only that daemon's memory has those counts, and the end of a pause in which it dies.
**The fix.** The destination counts what reaches it. It tells the ledger in its handover, or after an abort, and the totals use that `received` where a move has no `stats`.
[The pause's start is stored](pause-of-a-dead-source-is-not-reported.md) too.
**The other way.** The records from which resends are counted have the same pages. But they name neither moves nor sizes, and reading them takes a pass over the rack.
**What is left.** `received` lacks zero pages, the headers on the wire and what was in flight, so the report still says that its figures may be low. If both ends die before the handover, nobody has the counts.
**The test.** `test_a_move_whose_source_dies_has_no_stats_and_its_pages_still_count` in `tests/e2e/test_commit.py`
