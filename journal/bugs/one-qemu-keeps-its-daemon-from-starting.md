# One QEMU keeps its host's daemon from starting
Cause: paused. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A QEMU that could not end, or one with forged RAM blocks, kept a restarted daemon from registering. Its neighbours stayed paused.
**What caused it.** The daemon tried to adopt that instance for ever, before all else.
**The fix.** Only that guest is unmanaged. Its adoption is tried again every 5 s, and nothing else is done about it until then.
**The test.** `tests/defects/paused/one_dying_qemu_keeps_other_domains_paused.py`
