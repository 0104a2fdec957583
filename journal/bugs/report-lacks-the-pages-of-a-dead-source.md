# A report lacks the pages of a source whose daemon has died
Cause: answers. State: open.

**Found by.** An independent check of the promises.
**How it showed.** A source's daemon died late in a move. The drain's totals lacked all that this move had sent, and the report said that they may.
**What caused it.** Only that daemon's memory has those counts, and the end of a pause in which it dies.
**The fix.** [The pause's start is stored](pause-of-a-dead-source-is-not-reported.md), and each doubtful figure is marked. No exact figure is possible: a host that loses power forgets what it had not synced, and nobody else knows what was in flight.
**The test.** `tests/defects/answers/report_lacks_the_pages_of_a_dead_source.py`
