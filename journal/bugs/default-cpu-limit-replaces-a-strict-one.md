# An idle staging lifts a drain's `--cpu`
Cause: answers. State: fixed.

**Found by.** An independent review of the data path of `67402373`.
**How it showed.** A daemon used 1.60 cores under `--cpu 1.05`.
**What caused it.** The lower number won, even if it was only an average.
**The fix.** The limit has the lowest number, and is strict if any gang's is.
**The test.** `CpuLimit.*` in `tests/integration/agent/`
