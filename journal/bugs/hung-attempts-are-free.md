# A drain gives up after over 3 minutes, and not 2
Cause: answers. State: fixed.

**Found by.** A check of the promises under faults.
**How it showed.** With destinations that hung in turn, four drains gave up after 184 to 202 s.
**What caused it.** A guest's first two attempts did not count towards the limit, even while they hung for 60 s.
**The fix.** The time without work in which an attempt fails is added up. Only the time in which those attempts send pages is still left out. In one run of that case the drain gave up after 150 s, of which it had sent pages for about 30, and ended 10 s later.
The same check saw a drain name nothing that it waited for until its 29th second. That was no defect: it sent pages to the destination's buffer until the 21st.
**The test.** `FirstAttemptsAreNotFreeWhileTheyHang` in `tests/unit/control/stall_clock_test.cc`.
