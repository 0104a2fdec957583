# A passing cause uses up a domain's three stops
Cause: stalls. State: fixed.

**Found by.** An independent drain of 1,280 domains on 195 machines.
**How it showed.** Twelve domains were refused for late pauses. None was tried again when the racks fell idle.
**What caused it.** All three stops could follow each other within seconds, in the busiest part of the drain.
**The fix.** [The last stop is kept for the end of the drain](../late-pauses.md#keeping-the-last-stop), which also has the cost.
That stop also waited a minute for rounds of under a millisecond, if the limit was about 10 ms. A round of 5 ms now always counts as quick.
**The test.** `DomainDrainsTest.ADomainsLastStopOutwaitsAPassingCause` and `PrecopyPolicy.WaitsForNoRoundThatIdleHostsCannotMake`. The large drain was not repeated.
