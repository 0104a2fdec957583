# A port that is deleted while a move is prepared puts its instance in ERROR
Cause: answers. State: fixed.

**Found by.** A trial on a real cloud.
**How it showed.** The guest ran on, but Nova had it in `ERROR`, for `PortNotFound`, and the drain left it behind.
**A wrong guess.** The plan was to catch `PortNotFound` in the preparation, and abort. The logs show that the preparation succeeded, and that the driver aborted it already. The error came 11 s later, in the next attempt, and in Nova's conductor, where no code of ours runs.
**What caused it.** Nova takes a deleted port from the instance's cache without that cache's lock. The rollback had made Neutron send `network-changed` for another port, and that renewal wrote the deleted port back. The scheduler looks up each cached port, and the conductor sets `ERROR` after any exception that it does not expect.
**The fix.** After the deletion the driver takes the lock, and removes the port again if it is back. That leaves a port that goes between Gangway's request and the scheduler, a lost event, and any other failure of the conductor. So if a migration of Gangway's ends without a destination, and the instance is in `ERROR` with a fault from that time, a driver restores its state and reports the missing ports. The state is wrong for those few seconds.
**The test.** `tests/nova/driver_cases.py::test_a_deleted_port_that_a_renewal_writes_back_leaves_the_cache` and `test_only_an_error_of_novas_conductor_is_undone`, `NovaTest.AnErrorOfNovasConductorIsUndoneAndTheInstanceMoves`, and on a real cloud `tests/nova/scheduling.py` and `tests/defects/nova/port_that_is_deleted_in_a_preparation_fails_its_instance.py`
