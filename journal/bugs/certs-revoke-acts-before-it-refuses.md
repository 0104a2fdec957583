# `certs revoke` acts on earlier names before it refuses a bad one
Cause: answers. State: fixed.

**Found by.** An independent review of the clients.
**How it showed.** With a good name and then a bad one, the command exited with 2, but had revoked the first.
**What caused it.** It checked each name only when its turn came.
**The fix.** All names are looked up before the first is revoked. An error of the disk can still end the command halfway, with status 1.
**Its cost.** None.
**The test.** `test_a_bad_name_has_nothing_revoked` in `tests/e2e/test_command_line.py`
