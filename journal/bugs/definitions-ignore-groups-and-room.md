# `--move-definitions` ignores groups' rules and free memory
Cause: answers. State: fixed.

**Found by.** It was a known issue.
**How it showed.** Two members of a group with `--separate-hosts` were defined on one host.
**What caused it.** Both only ranked the hosts, and the coordinator does not know the groups of shut-off domains.
**The fix.** Both are demanded. Hosts answer the need `apart`.
**The test.** `tests/e2e/test_domain_belongings.py`
