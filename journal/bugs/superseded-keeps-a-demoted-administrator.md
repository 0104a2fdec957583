# `certs revoke --superseded` leaves a demoted administrator's certificate valid
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes to the store and the commands.
**How it showed.** A name was issued again as a viewer. The command revoked nothing, and the old certificate still changed the cluster.
**What caused it.** [The fix for machines with two daemons](superseded-revokes-the-other-roles-certificate.md) kept the last certificate of every role.
**The fix.** Only `host` and `control` stand side by side. To take one of those two away, revoke the whole name, as the operations guide says.
**The test.** `tests/defects/answers/superseded_keeps_a_demoted_administrator.py`
