# A rack's leader can empty a neighbour's list of domains
Cause: hostile. State: fixed.

**Found by.** A developer, while writing the inventory.
**How it showed.** In an integration test, a leader removed the domains from a host's answer, and the coordinator believed it. A drain would leave them running, and call that host safe.
**What caused it.** The coordinator signed its questions, but hosts did not sign their answers.
**The fix.** A host signs each answer about its libvirt, together with the question's nonce (`ledger/rules/answers.h`). Any other answer counts as silence.
**The cost.** 10 bytes for each answer, and one more copy and hash of it at each end.
**The test.** `DomainsTest.ALeaderCanNeitherEmptyANeighboursListNorRepeatAnOldOne`
