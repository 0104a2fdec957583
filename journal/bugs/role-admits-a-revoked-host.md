# The Ansible role gives a revoked host a new certificate
Cause: hostile. State: fixed.

**Found by.** Reading the role.
**How it showed.** A revoked host that was still in the inventory deleted its certificate. The next run signed its request.
**What caused it.** The host itself was asked whether it was revoked.
**The fix.** The authority decides: `certs issue --request` refuses a name whose latest certificate, or latest in that role, is revoked. `--readmit` overrides that. The role passes it for the hosts of `-e gangway_readmit`, which get new keys.
**The test.** `test_a_revoked_name_gets_no_certificate_for_a_request` in `tests/e2e/test_certificates.py`, and the end of `tests/package/role`
