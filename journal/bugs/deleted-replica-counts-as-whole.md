# A replica whose file was removed counts as whole
Cause: vault. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A log was removed under a running daemon. `gangway status` still counted two replicas.
**What caused it.** The daemon read and synced the deleted file through its old descriptor.
**The fix.** Each sync, scrubbing pass and probe compares the descriptor with the path. If they differ, the log's frames count as lost, and are
fetched again.
**The test.** `tests/defects/vault/deleted_replica_counts_as_whole.py`,
`tests/unit/vault/log_test.cc::SayThatTheirFileWasRemovedAndTakeTheFramesAgain`
