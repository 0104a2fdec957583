# A drain gives up early if one guest returns as another leaves
Cause: stalls. State: fixed.

**Found by.** The simulator, in seed 8013967 of `--stalls`.
**How it showed.** A destination rack lost power after two handovers. One guest went back to its source, and the other was booted elsewhere. The drain gave up 5 s before its limit.
**What caused it.** Progress was a fall in the sum of two counts, of which one rose as the other fell.
**The fix.** A fall in either counts. The simulator's audit had the same fault, and then objected to seeds 8043435 and 8083863. It now judges each guest by itself.
**The test.** `Simulator.ReturnAndDeparture`, a scripted case.
