# Another drain's work keeps a stalled drain open
Cause: stalls. State: fixed.

**Found by.** A developer.
**How it showed.** By reading.
**What caused it.** A host answered for all its work.
**The fix.** The watchdog names the guests that it waits for, and their drains. Only those logs and that memory count. A repair or a restore of any image still does.
**The test.** `Staging.IsNoWorkOfAnotherDrain`
