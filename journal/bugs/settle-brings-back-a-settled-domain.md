# `vm settle` defines a domain whose move had ended well
Cause: doubled. State: fixed.

**Found by.** An independent check of `gangway vm settle`, before its release.
**How it showed.** A deleted domain came back with autostart. One that `virsh migrate` had taken to a host without a daemon then ran twice.

**What caused it.** A request for the host that a verdict already named was taken for a repeat, and a repeat defined the domain if that host lacked it.

**The fix.** A request logs one event with its verdict, and another once the domain is defined. Both have the move's id. A repeat may define the domain only between the two. Without either event it refuses, so the removal of old events is safe. To define before the verdict is written would need no event, but a failure in between would leave two definitions.

**Test.** `test_a_move_that_has_ended_well_brings_no_deleted_domain_back` in `tests/e2e/test_domain_settling.py`.
