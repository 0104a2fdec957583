# A dead host that returns autostarts the domains that were started elsewhere
Cause: doubled. State: open.

**Found by.** An independent review of the manual.
**How it showed.** The manual's steps for a dead host define its domains on other hosts. When the host was switched on again, libvirt started each a second time, on the same disks.
**What caused it.** Only a domain that was moving had a fence.
**The fix.** libvirt's hook [holds a boot's autostarts](../autostart-check.md) until the coordinator has said which domains run elsewhere, and refuses those. **It stays open for a host that gets no answer in 30 s.**
**The test.** `test_a_dead_host_that_returns_autostarts_only_what_runs_nowhere_else` in `tests/e2e/test_second_copies.py`. `test_a_dead_host_that_returns_out_of_reach_starts_no_second_copy` is expected to fail.
**The cost.** A boot's autostarts wait for `gangwayd` and one call, or for 30 s if either is missing. libvirtd answers nobody meanwhile.
