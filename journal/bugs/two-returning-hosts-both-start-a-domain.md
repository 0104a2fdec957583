# Two hosts that were lost in two moves of one domain both start it
Cause: doubled. State: fixed.

**Found by.** An independent review of cordons and of "safe".
**How it showed.** A source was lost in a move. The domain was started elsewhere by hand, and that host was lost in a later move. Both returned, and Gangway started the domain on both.
**What caused it.** A host that had the domain behind a move file counted as no holder, even if it had won that move. So one survey ended both waits.
**The fix.** Such a winner speaks against every other host's start. Both wait, and `vm settle` decides.
**The test.** `tests/defects/doubled/two_returning_hosts_both_start_a_domain.py`
