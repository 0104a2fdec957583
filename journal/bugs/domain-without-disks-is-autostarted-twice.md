# A host without its daemon autostarts a second copy of a domain that writes to no disk
Cause: doubled. State: open.

**Found by.** The design of [the check of autostarts](../autostart-check.md).
**How it showed.** Such a domain was started elsewhere while its host was down. The host booted without `gangwayd`, and started it too.
**What caused it.** That host cannot tell this boot from one with every daemon down, after which it must start its domains. No fix can keep both promises. A domain that could spoil a disk waits instead.
**The test.** `test_a_host_without_its_daemon_starts_no_second_copy_of_a_domain_without_disks` in `tests/e2e/test_second_copies.py` is expected to fail.
