# After a loss of the store, a spare copy takes its guest's record
Cause: store. State: gone with its feature.

**Found by.** An independent review of the last fixes.
**How it showed.** A move committed while its source's daemon was dead, and an empty store was then accepted. The source opened its copy's latch, as it does without a record, and was restarted with an emptied `run_dir`. It took that copy up before the destination had reported the guest. The copy stayed paused, and was listed as `found`. `virsh resume` of it ran the guest twice.
**What caused it.** Neither the new store nor the source knows any more whether that move was handed over.
**What was tried.** Destroying such a copy, as before. That [killed a guest that had never left](new-store-gets-a-held-domain-destroyed.md), which is worse. The log asks the administrator to find out, and `virsh destroy` of the copy puts it right.
**The test.** `tests/defects/arrival/spare_copy_takes_the_record_of_a_new_store.py`
**How it ended.** A domain has no record outside a move. A move file that the store does not know keeps the spare copy paused until `gangway vm settle`. `tests/e2e/test_domain_unsettled.py` has the case.
