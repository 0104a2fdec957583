# A next boot gets another kernel, or a secret with another value
Cause: boot. State: partly fixed.

**Found by.** A developer. Both were known limits.
**How it showed.** A kernel or initrd of over 4 MiB that differed between its samples passed for a true copy. A private, ephemeral secret was not compared.
**What caused it.** A sample was thought enough for a compressed file. libvirt shows nobody the value of such a secret.
**The fix.** A shut-off domain's kernel is compared whole, like other images of a next boot. A domain whose next boot needs such a secret, and that does not use it now, is refused.
**What remains.** A running domain's kernel is still only sampled. Comparing it whole was tried, and undone: a move that must compare a file cannot be redirected, which `test_a_move_is_redirected_and_leaves_nothing_at_its_first_destination` showed.
**What it cost.** Each host reads each kernel once. Such a shut-off domain no longer moves.
**The test.** `tests/e2e/test_domain_belongings.py::test_a_definition_stays_if_its_secret_or_its_kernel_may_differ_there`
