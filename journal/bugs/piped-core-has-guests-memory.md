# A core that is piped to a program has guests' memory and the vault's keys
Cause: hostile. State: fixed.

**Found by.** An independent review of the design, from core(5).
**How it showed.** Only by reading. The units have `LimitCORE=0`, which the kernel ignores for a pipe, and Debian tells systemd-coredump that there is no limit.
**What caused it.** The limit was taken to hold for every core.
**The fix.** Each daemon clears its `coredump_filter`, which its children inherit. `PR_SET_DUMPABLE` would also change who may read its files in /proc.
**What it cost.** A core has registers, but no stack to debug with.
**The test.** `tests/e2e/test_core_dumps.py`
