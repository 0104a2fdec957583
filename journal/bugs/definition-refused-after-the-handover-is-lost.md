# A definition that the destination refuses after the handover is lost
Cause: arrival. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** `virsh attach-disk --config` added a local disk during a move. The destination refused that definition, the source undefined its own, and a shutdown ended the domain for good.
**What caused it.** The destination had been chosen for the earlier definition, and neither the commit nor the source waited for the new one to be defined.
**The fix.** A definition that needs more of a host aborts the open move, so the drain judges it again. The commit and the source's undefining wait until the destination has reported the definition.
If the domain stops before that, the source keeps its definition, without autostart.
**The test.** `tests/e2e/test_domain_arrivals.py::test_a_disk_that_is_added_for_the_next_boot_keeps_the_domain_at_its_source`, `tests/unit/ledger/uncommitted_test.cc::TheSourceKeepsItsCopyAndItsDefinitionUntilThen`
