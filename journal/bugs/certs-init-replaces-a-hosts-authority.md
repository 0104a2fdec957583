# `certs init` replaces the authority that a host trusts
Cause: deleting. State: fixed.

**Found by.** An independent review of the guards, by reading.
**How it showed.** In a folder with a copy of the fleet's `ca.pem`, such as `/etc/gangway`, `certs init` overwrote that file and exited with 0.
**What caused it.** It looked only for the files that an authority keeps to itself.
**The fix.** It refuses a folder that has any file which it would write.
**The test.** `test_a_new_authority_replaces_no_file_of_a_hosts_own`, in `tests/e2e/test_bad_input.py`.
