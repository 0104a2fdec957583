# A domain stays paused for ever if the holder of its job is stalled for a moment
Cause: paused. State: fixed.

**Found by.** A test that failed by chance.
**How it showed.** On a loaded machine, a source's new daemon could not resume a domain whose move had been aborted. For two minutes libvirt answered that another migration job was running.
**What caused it.** A shell keeps that job while the daemon is down, and is told to end by one line. It reads with a limit of a second, and bash drops a line that it has read after that limit. The failed run's logs were not kept, but a stall of that shell gives the same error.
**The fix.** The daemon writes many lines.
**The test.** `tests/defects/paused/stalled_holder_keeps_a_domain_paused.py`
