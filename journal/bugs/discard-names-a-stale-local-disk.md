# `vm settle --discard` gives old local disks their names back without a word
Cause: disks. State: fixed.

**Found by.** An independent review of the fix for [a deleted domain](deleted-domain-keeps-its-source-unsafe.md).
**How it showed.** A transient domain with local disks had written at its destination. The store was restored, and both hosts rebooted. After the advised `--discard`, the source had its old copy under the real name, and `virsh create` booted that.
**What caused it.** A host on which such a move ends counts as its winner, and a winner names its copies.
**The fix.** With local disks, it is refused with the copy's age unless `--accept-old-disks` is given too.
**The test.** `SettleDecision.EndsTheLostMoveOfADeletedDomainOnlyWithDiscard`
