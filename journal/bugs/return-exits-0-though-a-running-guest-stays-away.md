# A return exits with 0 although a running guest stays away
Cause: answers. State: fixed.

**Found by.** The independent check of the record of release 0.2.0.
**How it showed.** An owner restarted a guest just as the return began. It ran in the other rack, and the return exited with 0. A roll went on likewise.
**What caused it.** A route's source is fixed at the request. The exit status and the roll ignored `gone` in a return, which had both stopped guests and running ones.
**The fix.** [One fresh look](../exit-statuses.md) tells the two apart. The return exits with 3, and its repeat brings the guest.
**The test.** `tests/defects/routes/return_exits_0_though_a_running_guest_stays_away.py`, and `tests/integration/control/sightings_test.cc`
