# A note that cannot be read just now is taken for none
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `b4a655e` first describes it.
**How it showed.** Found by reading. If a destination failed to open its note of an arrival, as when it is out of descriptors, a domain that had never run was reported to run, and its source's copy was ended. A failure with the hook's note resumed a stale copy. An unreadable definition in the store made a domain arrive as a transient one.
**What caused it.** Streams give no data both for a missing file and for any other failure. The ledger gives an empty definition for an unreadable one.
**The fix.** Only a missing file is no note. All else is an error, and the step is tried again. The same holds for the list of disks' owners and the list of mounts. An arrival waits for its definition.
**The test.** `tests/unit/agent/unreadable_notes_test.cc`; `tests/unit/guest/no_descriptors_test.cc`; `gangway-sim --domains --unreadable`
