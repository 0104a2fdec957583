# A lost guest is listed as running, and `confirm-off` is forgotten
Cause: down. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** While no host had room, a dead host's guest stayed `running`. Its open move was never aborted, so its drain could not end. After a change of coordinator it was never restarted.
**What caused it.** Recovery wrote nothing until it had found a host, and kept its proof in memory.
**The fix.** The proof is a record of the store, `/gangway/power/HOST`. The guest is made STOPPED at once, with what it waits for. That costs two more writes before a restart.
**The test.** `tests/integration/control/recovery_test.cc::ALostGuestIsStoppedAtOnceAndOutlastsTheCoordinatorAndACordon`, `tests/e2e/test_lost_guests.py::test_a_drain_whose_racks_have_both_lost_power_can_be_cancelled`
