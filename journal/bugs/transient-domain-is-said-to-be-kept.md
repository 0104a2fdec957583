# A domain that no longer exists is said to be kept
Cause: down. State: fixed.

**Found by.** An independent check of the promises.
**How it showed.** In the check of the promises, a host lost power while it ran the doctor's transient domain. When it was back, an event said that the domain was kept there, and to "start it with virsh".
**What caused it.** The host had a note of the domain and the ledger no record, so it set the definition aside. It never looked whether there was one.
**The fix.** It says so only if libvirt has the domain. This costs nothing.
**The test.** `tests/e2e/test_doctor.py::test_a_trials_domain_is_not_said_to_be_kept_after_a_loss_of_power`
