# The Ansible role never renews the administrator's certificate
Cause: answers. State: fixed.

**Found by.** Reading the role.
**How it showed.** A run that renewed each host's certificate left the administrator's. After 825 days, `gangway` and the role's last step would have been refused.
**What caused it.** The role made that certificate only if its file was missing.
**The fix.** It is renewed as the hosts' are, for the same key, unless it is revoked.
**The test.** `test_the_administrators_certificate_is_renewed_unless_it_is_revoked` in `tests/e2e/test_ansible_role.py`
