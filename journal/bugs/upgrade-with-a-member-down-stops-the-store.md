# The documents omit that an upgrade needs all control hosts, and two other conditions
Cause: store. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** An upgrade from `3253054` while one control host was down stopped a working store, until that host returned or was abandoned.
The documents also omitted that a control host's new address must go into `control_hosts` and `api`, and that `certs revoke --superseded` [does not know the roles](superseded-revokes-the-other-roles-certificate.md) of older certificates.
**What caused it.** That release wrote no seal, so each member is treated as after a reboot. The documents set no condition.
**The fix.** Only the documents have changed: they name all three. The wait is kept on purpose. A disk without a seal may have been rolled back, and to let it vote could undo a decision.
**The cost.** Such an upgrade needs all control hosts, or `--abandon`.
**The test.** `tests/integration/etcd/member_test.cc::AnUpgradeWithAMemberDownLosesNothingOnceThatIsAbandoned` checks that way out. It passed before, too.
