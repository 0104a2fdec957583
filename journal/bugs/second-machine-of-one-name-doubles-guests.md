# A second machine with a live host's name makes its guests run twice
Cause: doubled. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A daemon was started with a copy of a live host's configuration. That host's guest was started again and again.
**What caused it.** Any new boot id was taken for proof that the old boot had ended.
**The fix.** The ledger refuses another machine id until the host is proven off. A daemon with a new address first asks the old one, and does not register while that answers. Nor does one that finds guests of another boot id running.
A host with guests that gets a new board or `/etc/machine-id` needs the probe or `confirm-off`.
**The test.** `tests/e2e/test_lost_guests.py::test_a_second_daemon_with_a_live_hosts_name_does_not_register`, `tests/integration/ledger/service_test.cc::AnotherMachineGetsTheNameOfAHostWithGuestsOnlyOnceThatIsProvenOff`
