# A return leaves guests away, or takes them to the wrong rack
Cause: answers. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** `roll --return` said "done" with nobody back. Guests went to racks where they had only been parked.
**What caused it.** Routes came from the last 20 drains, were merged by name, and knew nothing of other returns.
**The fix.** A drain is kept while its cordon or its roll lasts. A guest's home is the start of its first move that no return has undone. A route has the domain's UUID, so a namesake does not rename it.
**The test.** `tests/defects/routes/roll_returns_no_guest_*.py`, `tests/defects/routes/return_*.py`, `tests/defects/routes/two_rolls_return_a_guest_to_the_wrong_rack.py`, `tests/integration/control/routes_test.cc`
