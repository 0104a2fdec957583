# A broken power probe starts a running guest a second time
Cause: doubled. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The probe was a Python script whose file was missing. A host was cut off, and its guest was started elsewhere.
**What caused it.** Python then exits with 2, which means "off". Nothing ever tried the probe on a live host.
**The fix.** "Off" counts only if the probe then says "on" for another host. That doubles its runs. A probe that is wrong for one host alone is [another bug](probe-that-is-wrong-for-one-host.md).
**The test.** `tests/integration/control/recovery_test.cc::AProbeThatCannotSayOnProvesNothing`
