# A finished drain is not safe for a moment, as another one opens
Cause: answers. State: fixed.

**Found by.** The short campaign of the independent checker, once, in CI. The review of Gangway's limits saw it in 19 of 100 drains, beside a loop of `vm move`.
**How it showed.** Two drains of one empty host began 86 ms apart. A list between them said that the first was not safe, since the host "has not said whether" the second needs it. A drain that ended at such a moment exited with 3.
**What caused it.** Hosts are asked about their logs only while another drain is open. The second drain opened after that look, and before the answer was judged.
**What failed.** Gathering the evidence once more. A drain could open during that round too, and a drain's own end did not repeat it.
**The fix.** The evidence names the drains that were open when the hosts were asked, and only those count. The answer was true at that moment, and a cordoned host gets no log of a later drain.
**The test.** `AnswersTest.AHostStaysSafeIfADrainIntoItsRackOpensAfterTheHostsWereAsked`.
