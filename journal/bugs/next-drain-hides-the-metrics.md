# A drain's metrics vanish when the next drain begins
Cause: answers. State: fixed.

**Found by.** An independent review of the clients and the API.
**How it showed.** After two drains in a row, no scrape saw the first one's last pause, and its alert never fired.
**What caused it.** Only the latest drain was exported, and those that overlapped it.
**The fix.** A drain is also exported for 5 minutes after its end.
**The test.** `tests/defects/answers/next_drain_hides_the_metrics.py`
