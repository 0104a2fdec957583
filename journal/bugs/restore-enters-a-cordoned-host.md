# A lost guest is restored on a cordoned host
Cause: cap. State: fixed.

**Found by.** An independent review.
**How it showed.** An independent review drained a rack under a low cap, and cordoned its hosts by name. A lost guest of that rack was still to be restored on one of them.

**What caused it.** The rule that keeps a slow restore in its rack allowed every host of the drain: also one with a cordon of its own, another host that the drain names, and a host of another of its racks.

**The fix.** The guest may go only where it enters no cordoned place: to a host without a cordon of its own, in its own rack, if the drain names that rack. In a drain that names hosts, a restore may have to cross under the cap again.

**The test.** `tests/integration/control/recovery_test.cc::ARestoreThatStaysInADrainedRackEntersNoCordonedPlace`
