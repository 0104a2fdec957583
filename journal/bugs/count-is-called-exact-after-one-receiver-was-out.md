# A low count of resends is called exact after a source and its receiver die
Cause: resends. State: fixed.

**Found by.** An independent tester.
**How it showed.** Both daemons were killed together. The report had too few resends, and no `uncounted_racks`.
**What caused it.** A mirror learns of a crossing up to 100 ms later, but the count trusted a rack until `copies` of its hosts had been out.
**The fix.** Once any host was out, or pages were lost in flight, the count is exact only if the sources confirm all that they sent. Otherwise the command and the web page say "at least". The lab's audit now holds an exact count to every duplicate that arrived.
**The test.** `RecoveryTest.OnceAHostWasOutTheCountOfResendsIsExactOnlyIfTheSourcesConfirmIt`, and `tests/defects/resends/count_is_called_exact_after_two_daemons_die.py`
