# A move goes on although its source's copy could be resumed
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2f97f6e` first describes it.
**How it showed.** libvirt or QEMU refused [the latch](held-copy-is-resumed-while-its-daemon-is-down.md), as a security policy may. The domain was handed over with a warning, so `virsh resume` could double it once the source's daemon was down.
**What caused it.** The refusal was only logged.
**The fix.** The move is aborted before its root is sent, and the refusal makes the domain unmovable for a minute. A host with such a policy cannot be drained until the policy is changed. SELinux was not tried.
**The test.** `tests/e2e/test_latch.py::test_a_domain_whose_latch_is_refused_stays_and_runs`
