# One unreadable record leaves the cluster without a coordinator
Cause: stalls. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `b4a655e` first describes it.
**How it showed.** Found by reading. With an unreadable record of the election, no control host could win, so not even `status` could name it. With an unreadable list of silent racks, the first silent rack ended the coordinator's daemon.
**What caused it.** Every write refuses an unreadable record, and the second of these was made outside any task.
**The fix.** Neither record holds anything that its writer does not know, so both are written again, at their present revision (`Table::renew`). It costs one election.
**The test.** `tests/integration/control/missing_answers_test.cc::AnUnreadableRecordOfTheCoordinatorIsReplaced`, `AnUnreadableListOfSilentRacksDoesNotEndTheCoordinator`
