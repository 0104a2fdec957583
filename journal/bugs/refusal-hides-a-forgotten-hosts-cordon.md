# A refusal does not name the forgotten host whose cordon causes it
Cause: answers. State: fixed.

**Found by.** A review.
**How it showed.** A drain was refused since a member of the store was "drained and not yet uncordoned". No list showed a cordon, because its host had been forgotten.
**What caused it.** The message named only the member.
**The fix.** It also names the host or rack, and the `gangway uncordon` that helps.
**The test.** `ARefusalNamesTheForgottenHostWhoseCordonCausesIt` in `tests/integration/control/store_quorum_test.cc`
