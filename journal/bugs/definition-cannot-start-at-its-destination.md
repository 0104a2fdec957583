# A definition goes to a host without its huge pages or its key
Cause: boot. State: fixed.

**Found by.** An independent review.
**How it showed.** The drain exited with 0, and `virsh start` failed.
**What caused it.** Huge pages were read from the running QEMU. A secret only had to exist.
**The fix.** The needs `pool` and `key`. The second has a short, salted scrypt fingerprint of the secret's value.
**The test.** `tests/defects/belongings/definition_goes_to_a_host_without_huge_pages.py`, `tests/defects/belongings/definition_moves_to_a_host_with_another_secret.py`, `tests/e2e/test_domain_belongings.py`
