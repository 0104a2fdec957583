# A finished drain is not safe for a moment, as another one opens
Cause: answers. State: partly fixed.

**Found by.** The short campaign of the independent checker, once, in CI.
**How it showed.** Two drains of one empty host began 86 ms apart. A list between them said that the first was not safe, since the host "has not said whether" the second needs it. The next list called it safe.
**What caused it.** Hosts are asked about their logs only while another drain is open. The second drain opened after that look, and before the answer was judged. Such an answer errs only towards "not safe".
**The fix.** If no host has answered about its logs, and a drain has opened meanwhile, the evidence is gathered once more.
**What remains.** By reading: a drain that opens during that second round, or while only other racks were asked, still gives that answer for a moment.
**The test.** `tests/checker/test_campaign.py` meets it only by chance. No test forces that order.
