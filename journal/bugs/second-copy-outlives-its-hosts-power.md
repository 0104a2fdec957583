# A domain is said to run twice after one of the two hosts has lost power
Cause: answers. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `1e4d972` first describes it.
**How it showed.** The host with the second copy was switched off. `vm list` went on saying that the domain ran on both.
**What caused it.** Only that host's own answer ended its claim. With the claim, a stop of the real domain would also have passed its record to the dead host, to be restarted.
**The fix.** A host that is known to be off has no copy.
**The test.** `tests/e2e/test_restart_evidence.py::test_a_second_copy_ends_with_its_hosts_power`
