# A running drain's totals leave out its open moves
Cause: answers. State: fixed.

**Found by.** A review from an operator's point of view.
**How it showed.** After two minutes at its full cap, the web page showed "0 B for 0 B". The worst slowdown was 0 while a guest was throttled by 98%.
**What caused it.** The totals came from the ledger, which gets a move's statistics at its end.
**The fix.** A source tells its bytes and its slowdown with its progress. They count until the ledger has the statistics, so no total falls in between.
**The test.** `RunningTotalsIncludeOpenMoves` in `tests/integration/control/answers_test.cc`.
