# A hostile host's absurd figures overflow the coordinator's sums
Cause: hostile. State: fixed.

**Found by.** The fuzzer `tests/fuzz/replies.py`, with seed 3301, under UBSan.
**How it showed.** The sanitizer stopped all three control hosts, each where it turned a number above 2^64 into an integer: the rate of an uplink, and the bytes of a planned move. An ordinary build showed only a senseless figure in our tests, but C++ does not say what happens there.
**What caused it.** A survey's count of pages and a leader's counters of bytes were believed, whatever their size.
**The fix.** A guest is believed to have at most as many pages as can be numbered, and a rate ends at 10^18 bits a second. It costs nothing. A hostile host can still make the figures of its own rack's drain wrong.
**The test.** `SamplingTest.NoGuestIsBelievedToHaveMorePagesThanCanBeNumbered` and `MeterTest.AnAbsurdCounterGivesARateThatFitsItsField`
