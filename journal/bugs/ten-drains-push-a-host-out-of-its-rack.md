# Ten drains at once push a full host out of its rack
Cause: stalls. State: fixed.

**Found by.** An independent review of the limits.
**How it showed.** A host ran 8 GiB of guests. Ten drains of two tiny domains took its daemon from 125 MiB to over 1.7 GiB. It left its rack, and 118 moves aborted.
**What caused it.** Each gang had its own fingerprints, and so its own table of the host's running guests, and its own shards of the rack's.
**The fix.** Gangs that are open together have the same fingerprints, and [share those tables](../resident-index.md). The tables stop growing at three quarters of `daemon_memory`.
**The test.** `tests/defects/bounds/ten_drains_push_a_host_out_of_its_rack.py`, `hundred_open_gangs_fit_daemon_memory.py`, `OpenGangs.*`, `ResidentIndexes.*`, and `StagingTest.GangsHaveTheSameFingerprintsOnlyWhileTheyAreOpenTogether`
